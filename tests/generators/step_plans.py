"""Compares batches that use compiled plans with those of the general runner, on one PostgreSQL database."""

from collections import Counter
from contextlib import closing

from dejima.config.model import RejectRule
from dejima.engine.interface import Step, TrialRequest
from dejima.model.transactions import Statement
from tests.generators.random_sql import KEYS, TABLES, SqlGenerator
from tests.support.members import Member, define_share, run_without_plans

BATCH_COUNT = 40
_RUN_COUNT = 5
"""A statement must have ended several steps before it is sent with a rollback."""


def _normalize_result(result):
    """Remove what depends on the order in which a statement finds its rows, such as the first error."""
    if refusal := result.refusal:
        return refusal.status, refusal.statement_index
    row_counts = Counter()
    for table, old, new in result.operations:
        row_counts[table, old] -= 1
        row_counts[table, new] += 1
    changes = {group: Counter(each) for group, each in result.changes.items()}
    return row_counts, changes, [(each.row_count, Counter(each.rows)) for each in result.results]


class PlanComparison:
    def __init__(self, case):
        self._case, self._random = case, case.random
        self._generator = SqlGenerator(case.random, "postgres")
        shares = [share for index, table in enumerate(TABLES) for share in self._define_shares(index, table)]
        member = Member(case.create_postgresql_database(), self._generator.schema, *shares)
        self._member = case.cleanup.enter_context(closing(member))

    def _define_shares(self, index, table):
        """Return two views of `table` with derived and written putbacks. The second joins its parent."""
        random, parent = self._random, TABLES[max(index - 1, 0)]
        rule = RejectRule(
            f"EXISTS (SELECT 1 FROM {parent} WHERE id = new.parent AND c0 < new.c0)", "too high"
        )
        options = [{"reject": random.choice([(), (rule,)])} for _ in range(2)]
        count_sql = random.choice(
            ["UPDATE tally SET total = total + 1", "INSERT INTO audit VALUES ('putback', new.id)"]
        )
        insert_sql = f"INSERT INTO {table} (id, parent, c0) VALUES (new.id, new.parent, new.c0)"
        update_sql = f"UPDATE {table} SET parent = new.parent, c0 = new.c0 WHERE id = old.id"
        writes = {
            "on_insert": f"{insert_sql}; {count_sql}",
            "on_update": f"{update_sql}; {count_sql}",
            "on_delete": f"DELETE FROM {table} WHERE id = old.id",
        }
        join_sql = (
            f"SELECT x.id, x.parent, x.c0, y.c0 AS c1 FROM {table} x LEFT JOIN {parent} y ON y.id = x.parent"
        )
        return [
            define_share(f"a.{table}", "id, parent, c0", f"SELECT id, parent, c0 FROM {table}", **options[0]),
            define_share(f"b.{table}", "id, parent, c0, c1", join_sql, **options[1], **writes),
        ]

    def _generate_statements(self):
        random = self._random
        parameters = self._generator.parameters = {}
        table, (key, parent) = random.choice(TABLES), random.choices(KEYS, k=2)
        optional_parent = random.choice([parent, "NULL"])
        simple_writes = [
            f"INSERT INTO {table} (id, parent, c0) VALUES ({key}, {optional_parent}, {parent})",
            f"UPDATE {table} SET c0 = {random.choice([*KEYS, 13])} WHERE id = {key}",
            f"UPDATE {table} SET parent = {parent} WHERE id = {key}",
        ]
        texts = [
            random.choice([self._generator.generate_statement().sql, *simple_writes])
            for _ in range(random.choice([1, 2, 3]))
        ]
        return [Statement(sql, parameters) for sql in texts]

    def _generate_step(self):
        """Return client SQL, or its changes as the input of some groups, perhaps after its own rows."""
        random, step = self._random, Step(statements=self._generate_statements())
        [trial] = run_without_plans(self._member.database, [TrialRequest([step])])
        result = trial.steps[0]
        if not result.changes or random.random() < 0.3:
            return step
        incoming = random.sample(list(result.changes.items()), random.randint(1, len(result.changes)))
        replay = result.operations[: random.randrange(3)] if random.random() < 0.2 else None
        return Step(replay, incoming=incoming, is_probe=random.random() < 0.1)

    def compare_batch(self):
        random, database = self._random, self._member.database
        requests = [
            TrialRequest([self._generate_step() for _ in range(random.choice([1, 1, 3]))])
            for _ in range(random.choice([1, 1, 3]))
        ]
        expected_trials = run_without_plans(database, requests)
        for _ in range(_RUN_COUNT):
            round_trip_count = database.trial_connection.round_trip_count
            for request, trial, expected in zip(
                requests, database.run_trials(requests), expected_trials, strict=True
            ):
                context = f"{request=}\n{trial=}\n{expected=}"
                assert list(map(_normalize_result, trial.steps)) == list(
                    map(_normalize_result, expected.steps)
                ), context
                missing = [key for key, mode in expected.locks.items() if mode & ~trial.locks.get(key, 0)]
                assert not [key for key in missing if None not in key], f"{missing=}\n{context}"
        planned_count = database.trial_connection.round_trip_count - round_trip_count
        round_trip_count = database.trial_connection.round_trip_count
        run_without_plans(database, requests)
        self._case.counts["round trips with plans"] += planned_count
        self._case.counts["round trips without plans"] += (
            database.trial_connection.round_trip_count - round_trip_count
        )
        self._member.apply_trial(expected_trials[0])
