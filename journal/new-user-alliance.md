# An alliance written from the manual

Question: does an alliance from another trade work when it is written from the manual alone, and does a write's cost grow with
groups, clients or rows?

## Method

A wholesaler has one `for_each` group per pharmacy, with the shared tables `price`, `purchase` and `allocation`. Its schema
has composite foreign keys, a partial index, numeric, date and timestamp columns, and a trigger that audits orders and frees
the pack of a cancelled one. The putback of a purchase claims the pack that expires first, with `ORDER BY expires_on LIMIT 1
FOR UPDATE SKIP LOCKED`. That pack returns to the pharmacy as an `allocation`. Reject rules cover stock and price.

The functional run had a SQLite pharmacy with two standbys and a PostgreSQL pharmacy, with the wholesaler once on each
database. Sixteen clients ordered 70 packs of a product with 50 in stock, over HTTP and in interactive psycopg transactions.
Exactly 50 committed. So did 50 of 70 HTTP orders while the SQLite pharmacy's primary was killed.

## Cost

CPU time of the wholesaler's peer process per committed write, in ms, from `/proc/PID/stat`, with `http_workers = 0`. It
excludes the PostgreSQL server. Each figure is one run, of 80 writes for 1 client and 160 for 32, on an 8-core machine with a
load average above 25. Repeated runs differ by up to a factor of two. Two SQLite pharmacies place and cancel orders for 20 products over
HTTP. Shipping is an interactive `SELECT FOR UPDATE` and `UPDATE` at the wholesaler. "Rows" is the size of both the pack and the order table.

| Wholesaler | Groups | Rows | Order, 1 / 32 clients | Ship, 1 / 32 | Cancel, 1 / 32 |
|---|---:|---:|---|---|---|
| SQLite | 2 | 1,000 | 3.1 / 1.7 | 5.2 / 1.4 | 3.8 / 1.8 |
| SQLite | 12 | 1,000 | 3.8 / 2.3 | 8.0 / 2.6 | 3.9 / 2.4 |
| SQLite | 2 | 100,000 | 4.0 / 1.6 | 5.4 / 1.8 | 3.2 / 2.0 |
| PostgreSQL | 2 | 1,000 | 4.6 / see below | 6.5 / 2.8 | 4.1 / 2.3 |
| PostgreSQL | 12 | 1,000 | 5.4 / 3.4 | 7.8 / 2.6 | 3.6 / 2.2 |
| PostgreSQL | 2 | 100,000 | 4.1 / 1.7 | 5.5 / 2.0 | 4.0 / 1.6 |

Profiles of the SQLite wholesaler with 2 and 12 groups were compared by call count, in the packages `database`, `protocol`
and `api`. The largest increases are in start-up, heartbeats and event-loop iterations. No function gained a call per group and write.

One cost grew with clients. The wholesaler has a table `customer`, and its PL/pgSQL trigger mentions a column `customer`. The
trigger therefore counted as unanalyzable and locked all of `pack`. In three runs with 32 clients, an order cost 6.9, 9.6 and 5.7 ms.
Now that the analysis tells columns from tables, it costs 3.1, 1.7 and 1.9 ms. The last two rows above include that fix.

## Other defects, fixed

- `dejima check` crashed on a SQLite putback with a locking clause.
- After a failover in a cluster, `verify`, `diff`, `explain` and `peer backup` read the first replica's outdated database.
  The first two reported differences that did not exist.
- `dejima explain` showed a claim as locking its whole range.
- `dejima status` printed about 140 hot keys after 100 orders.

Of 80 variations in the encoding, layout and values of `alliance.toml`, `peer.toml` and `schema.sql`, 53 gave the expected result
and 27 were rejected with a configuration error. None was misread. The rejected ones include `schema.sql` with no-break spaces.

## Open

- The Python client keeps a timestamp parameter's offset, while the SQL port converts it to UTC.
- Every exclusive key of a contended batch becomes hot for 10 s, including those of rows that are inserted once.
- On the saturated machine, the adaptive admission limit fell to 8 open writes, and SQL clients got SQLSTATE 53000.
- In a cluster, `peer restore`, `resynchronize` and `uninstall` act on the first replica.
- `dejima diff` does not start a stopped local PostgreSQL server, although `dejima verify` does.
