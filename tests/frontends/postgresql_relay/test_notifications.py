"""A trigger notifies once for each change, whichever way the change arrives."""

import psycopg

from tests.backends.postgresql.test_notifications import collect_notifications
from tests.frontends.postgresql_relay.member import create_session_alliance

TRIGGER = """CREATE FUNCTION announce_item() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.value <> OLD.value THEN PERFORM pg_notify('events', 'value ' || NEW.value); END IF;
    IF NEW.echo <> OLD.echo THEN PERFORM pg_notify('events', 'echo ' || NEW.echo); NOTIFY events; END IF;
    RETURN NULL; END $$;
CREATE TRIGGER announce_item AFTER UPDATE ON item FOR EACH ROW EXECUTE FUNCTION announce_item()"""


def test_trigger_notifies_for_http_writes_sessions_and_incoming_changes(start_alliance):
    cluster = start_alliance(create_session_alliance())
    peer, update = cluster.manifest.peers["a"], "UPDATE item SET value = {} WHERE id = 1".format
    with (
        psycopg.connect(peer.sql_url, autocommit=True) as session,
        psycopg.connect(peer.database_url, autocommit=True) as listener,
    ):
        session.execute(TRIGGER)
        listener.execute("LISTEN events")
        notices = []
        session.add_notice_handler(notices.append)
        writers = (
            lambda sql: cluster.commit_when_available("a", sql),
            lambda sql: cluster.commit_transaction("b", sql),
            session.execute,
        )
        for value, write in enumerate(writers, 1):
            write(update(value))
            payloads = [payload for _, payload in collect_notifications(listener)]
            assert payloads == [f"value {value}", f"echo {value}", ""]
        assert notices == []
