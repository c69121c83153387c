"""The names under which a database stores facts about its own history."""

INSTALLATION_ID = "installation_id"
"""Random, and set when the peer creates its own tables. Tables that predate timelines have none."""

TIMELINES = "timelines"
"""An encoded `TimelineHistory`."""
