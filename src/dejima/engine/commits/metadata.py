"""The names under which a database stores facts about its own history."""

INSTALLATION_ID = "installation_id"
"""Random, and set when the peer creates its own tables. Tables that predate timelines have none."""

TIMELINES = "timelines"
"""An encoded `TimelineHistory`."""

RESULT_EXPIRY_TIME = "result_expiry_time"
"""A MessagePack float. Each expired result was stored before this time of the `RetentionClock`."""

FEED_SCHEMAS = "feed_schemas"
"""The column names before each recent migration, from `dejima.engine.commits.feed.add_feed_schema`."""

MIGRATION_RECORDS = "migration_records"
"""The `configuration` of the last migration's commit, which names all scripts that have run."""
