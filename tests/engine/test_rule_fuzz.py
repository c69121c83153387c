"""A mutated rule either compiles and runs, or raises an error with a cause and a fix."""

import os
import re
from collections import Counter
from contextlib import closing
from random import Random

import pytest
from msgspec import structs

from benchmarks.datalog.comparison import DifferentialTest
from dejima.backends.connect import MEMORY_URL
from dejima.config.alliance import load_alliance
from dejima.config.peer import load_peer
from dejima.errors import ConfigurationError
from dejima.verification.bench.parameters import DatabaseKind
from tests.engine.test_datalog import RULE_DIRECTORY
from tests.engine.test_recipes import RECIPES, parse_share
from tests.support.members import Member

MUTATION_COUNT = int(os.environ.get("DEJIMA_RULE_MUTATIONS", "60"))
TOKEN_PATTERN = re.compile(r"(?:'[^'\n]*')+|%[sv]:|_\|_|\?[-_]|[:<]-|[<>\\]=|<>|\|\||\w+'?|\S|\n")
EXTRA_TOKENS = TOKEN_PATTERN.findall(
    "( ) , . ; \" \0 é _ - + * / ^ = < ? : $ 0 1e999 99999999999999999999 '' not null NULL true SUM "
    "SELECT FROM WHERE UNION JOIN LEFT ON AS IN IS CASE DISTINCT GROUP WITH EXISTS old new '"
)


def mutate_text(text, random):
    tokens = TOKEN_PATTERN.findall(re.sub(r"% .*", "", text))
    for _ in range(random.choice([1, 1, 2])):
        index = random.randrange(len(tokens))
        similar = [token for token in tokens if get_token_class(token) == get_token_class(tokens[index])]
        other = random.choice(random.choice([tokens, EXTRA_TOKENS]))
        if random.random() < 0.6:
            tokens[index] = random.choice(similar)
        else:
            tokens[index : index + random.randrange(3)] = random.choice([[other], [other], []])
    return " ".join(tokens)


def get_token_class(token):
    return token.isupper(), token.islower(), token.isdigit()


def run_share(schema, share, table):
    try:
        with closing(Member(MEMORY_URL, schema, (share, table))) as member:
            for row in list(member.database.scan_shared_table(share.group, share.table))[:2]:
                key = tuple(row[list(table.columns).index(name)] for name in table.key)
                for images in ((row, None), (None, row)):
                    member.run_incoming((share.group, [(share.table, key, *images)]))
    except ConfigurationError as error:
        assert error.key and error.cause and error.fix
        return "refused"
    return "compiled"


@pytest.mark.parametrize("snippets", [recipe for recipe in RECIPES if "prolog" not in recipe.values[0]])
def test_mutated_sql_rules_yield_only_clear_errors(snippets):
    (share, table), random, outcomes = parse_share(snippets["toml"]), Random(1), Counter()
    for _ in range(MUTATION_COUNT):
        key = random.choice([key for key in ("view", "on_delete", "reject") if getattr(share, key)])
        if key == "reject":
            value = tuple(structs.replace(rule, when=mutate_text(rule.when, random)) for rule in share.reject)
        else:
            value = mutate_text(getattr(share, key), random)
        print(repr(value))
        outcomes[run_share(snippets["sql"], structs.replace(share, **{key: value}), table)] += 1
    assert outcomes["compiled"] and outcomes["refused"]


@pytest.mark.parametrize("original", sorted(RULE_DIRECTORY.glob("*.dl")), ids=lambda file: file.stem)
def test_mutated_datalog_yields_only_clear_errors(original, tmp_path):
    DifferentialTest(original, seed=1).write_alliance(tmp_path, DatabaseKind.SQLITE, has_primary_keys=True)
    alliance, random, outcomes = load_alliance(tmp_path), Random(1), Counter()
    config = load_peer(tmp_path, alliance, "member")
    share = structs.replace(config.shares[0], datalog=str(tmp_path / "mutated.dl"), datalog_text=None)
    for _ in range(MUTATION_COUNT):
        (tmp_path / "mutated.dl").write_text(mutate_text(original.read_text("utf-8"), random), "utf-8")
        outcomes[run_share(config.schema_sql, share, alliance.groups[share.group].tables[share.table])] += 1
    assert outcomes["compiled"] and outcomes["refused"]
