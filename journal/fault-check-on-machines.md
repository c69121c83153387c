# An independent check of the promises, with power losses and partitions

## Question

Do the promises hold for SQLite, PostgreSQL and MySQL members with workers, standbys, batched claims and suspension, when machines lose power
or are cut off? One machine cannot answer that: a killed process keeps the page cache and closes its connections.
