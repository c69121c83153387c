"""What `CommitHistory` retains for running trials."""

from dejima.model.changes import READ, WRITE
from dejima.protocol.sequencer.history import CommitHistory

KEY = ("item", 1)


def test_operations_are_kept_only_while_an_earlier_trial_runs():
    history = CommitHistory(0)
    history.reader_count += 1  # As after the first SQL session.

    def add_commit(value):
        history.add_commit({KEY: WRITE}, [("item", None, (1, value))])

    def list_values(position):
        operations = history.list_conflicting_operations({KEY: READ}, position)
        return operations and [row[1] for _, _, row in operations]

    add_commit("a")
    first_position = history.begin_trial()
    add_commit("b")
    second_position = history.begin_trial()
    add_commit("c")
    assert [list_values(position) for position in range(3)] == [None, ["c", "b"], ["c"]]
    history.end_trial(first_position)
    assert [list_values(position) for position in range(3)] == [None, None, ["c"]]
    history.end_trial(second_position)
    assert [list_values(position) for position in range(3)] == [None, None, None]
    assert history.is_stale({KEY: READ}, 0, {})
    assert not history.is_stale({("item", 2): READ}, 0, {})
