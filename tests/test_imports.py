"""Modules import one another in one direction only, and only the back ends tell the databases apart."""

import ast
import re
import subprocess
import sys
from graphlib import CycleError, TopologicalSorter
from importlib.util import resolve_name
from pathlib import Path
from typing import NamedTuple

import pytest

import dejima
from dejima.engine.copies.scans import ScanRunner
from dejima.engine.interface import Database, Reader
from dejima.engine.jobs import LockEstimator

SOURCE_DIRECTORY = Path(dejima.__file__).parent
LAYERS = [
    {"__main__"},
    {"cli"},
    {"verification.demo"},
    {"verification.bench"},
    {"verification.history", "verification.simulation"},
    {"tools"},
    {"server", "client", "proofs"},
    {"frontends", "replication"},
    {"runtime"},
    {"receipts"},
    {"storage", "certificates"},
    {"protocol"},
    {"backends"},
    {"engine"},
    {"rules"},
    {"sql"},
    {"model"},
    {"config"},
    {"errors", "__init__", "__version__", "verification.__init__"},
]
"""A package may import only from the layers after its own."""
LAYER_INDEXES = {package: index for index, layer in enumerate(LAYERS) for package in layer}
SINGLE_DATABASE_MODULES = {
    "sqlite": (
        "frontends.sqlite_sessions",
        *("proofs.datalog_laws", "proofs.plans.sqlite", "proofs.symbolic.sqlite"),
        # A mirror, a backup and a standby hold copies of a database file.
        *("replication.direct_changes", "replication.imported_rows", "replication.messages"),
        *("replication.standby_store", "replication.standby_writes", "runtime.mirror_client"),
        *("server.maintenance", "server.snapshot_refreshes", "storage.backup", "storage.mirror"),
        *(
            "storage.recovery",
            "storage.replacement",
            "storage.snapshot_compaction",
            "storage.unmanaged_tables",
        ),
        "tools.scratch_sqlite",
        "verification.simulation",
    ),
    "mysql": ("frontends.mysql_port", "tools.mysql", "tools.scratch_mysql"),
    "postgresql": (
        # The relay, the service that it calls, and the workers that run it and the trials.
        *("frontends.postgresql_relay", "runtime.service", "server.service", "server.workers"),
        "proofs.plans.postgresql",
        "tools.scratch_postgresql",
    ),
}
"""By back end, the packages and modules that may import it, because their job exists only for it."""
NEUTRAL_PACKAGES = ("engine", "model", "protocol", "rules", "sql")
DATABASE_NAME_PATTERN = re.compile(r"(sqlite|postgres(ql)?|mysql|mariadb)(:/*)?")
DATABASE_FLAG_PATTERN = re.compile(r"(?i)sqlite|postgres|mysql|mariadb")


class Import(NamedTuple):
    module: str
    """The importing module, without "dejima."."""
    name: str
    """The full name of what it imports."""


def parse_module(name, text):
    """Return the tree of the module `name`, and its imports."""
    tree, imports = ast.parse(text), []
    for node in ast.walk(tree):
        if isinstance(node, ast.Import | ast.ImportFrom):
            prefix = ""
            if isinstance(node, ast.ImportFrom):
                package = f"dejima.{name}".rpartition(".")[0]
                prefix = resolve_name("." * node.level + (node.module or ""), package) + "."
            imports += [Import(name, prefix + alias.name) for alias in node.names]
    return tree, imports


@pytest.fixture(scope="module")
def modules():
    """The result of `parse_module` by name."""
    files = {
        ".".join(file.relative_to(SOURCE_DIRECTORY).with_suffix("").parts): file
        for file in SOURCE_DIRECTORY.rglob("*.py")
    }
    return {name: parse_module(name, file.read_bytes()) for name, file in files.items()}


def list_imports(modules):
    return [each for _, imports in modules.values() for each in imports]


def list_own_imports(modules):
    """Return the imports from this project, with names that omit "dejima."."""
    imports = (each for each in list_imports(modules) if each.name.startswith("dejima."))
    return [each._replace(name=each.name.removeprefix("dejima.")) for each in imports]


def is_within(name, packages):
    return any(f"{name}.".startswith(f"{package}.") for package in packages)


def get_package(name):
    """Return the entry of `LAYERS` for a module."""
    return ".".join(name.split(".")[: 2 if name.startswith("verification.") else 1])


def list_layer_violations(modules):
    return [
        f"{module} imports {name}"
        for module, name in list_own_imports(modules)
        if get_package(name) != get_package(module)
        if LAYER_INDEXES[get_package(name)] <= LAYER_INDEXES[get_package(module)]
    ]


def list_back_end_imports(modules):
    """All other code reaches a back end through `backends.connect`."""
    back_ends = {name.split(".")[1] for name in modules if re.fullmatch(r"backends\.\w+\.system", name)}
    return [
        f"{module} imports {name}"
        for module, name in list_own_imports(modules)
        for back_end in back_ends
        if is_within(name, [f"backends.{back_end}"])
        if not is_within(
            module, ["backends.connect", f"backends.{back_end}", *SINGLE_DATABASE_MODULES.get(back_end, ())]
        )
    ]


def list_database_tests(modules):
    """Find a database's name as a string or within an identifier, and a comparison of a grammar's name."""
    violations = []
    for module, (tree, _) in modules.items():
        is_neutral = is_within(module, NEUTRAL_PACKAGES)
        for node in ast.walk(tree):
            match node:
                case ast.Constant(str(text)):
                    is_violation = is_neutral and DATABASE_NAME_PATTERN.fullmatch(text)
                case ast.Name(name) | ast.Attribute(attr=name) | ast.FunctionDef(name) | ast.arg(name):
                    is_violation = is_neutral and DATABASE_FLAG_PATTERN.search(name)
                case ast.Compare():
                    operands = node.left, *node.comparators
                    is_violation = any(getattr(each, "attr", "") == "grammar_name" for each in operands)
                case _:
                    is_violation = False
            if is_violation:
                violations.append(f"{module}:{node.lineno} has {ast.unparse(node):.60}")
    return violations


def list_cycles(modules):
    """Return one cycle, if there is any. Imports within functions and for annotations count too."""
    graph = {}
    for module, name in list_own_imports(modules):
        target = name if name in modules else name.rpartition(".")[0]
        if target != module:
            graph.setdefault(module, set()).add(target)
    try:
        TopologicalSorter(graph).prepare()
    except CycleError as error:
        return [" <- ".join(error.args[1])]
    return []


@pytest.mark.parametrize(
    "list_violations", [list_layer_violations, list_back_end_imports, list_database_tests, list_cycles]
)
def test_source_has_no_violation(modules, list_violations):
    assert list_violations(modules) == []


@pytest.mark.parametrize(
    ("list_violations", "module", "text"),
    [
        (list_layer_violations, "engine.shares", "from dejima.backends.connect import select_system"),
        (list_layer_violations, "sql.tokens", "def f(): from ..backends.sqlite import syntax"),
        (list_back_end_imports, "server.peer", "import dejima.backends.postgresql.database"),
        (list_back_end_imports, "backends.sqlite.store", "from dejima.backends.postgresql import errors"),
        (list_back_end_imports, "frontends.postgresql_relay.state", "from dejima.backends import sqlite"),
        (list_database_tests, "rules.rows", "marker = '?' if name == 'sqlite' else '$'"),
        (list_database_tests, "protocol.peer", "is_server = url.startswith('mysql://')"),
        (list_database_tests, "engine.shares", "if dialect.is_postgresql: pass"),
        (list_database_tests, "tools.check", "if dialect.grammar_name in names: pass"),
        (list_cycles, "sql.tokens", "def f(): from dejima.sql.parsing import parse_sql"),
        (list_cycles, "sql.syntax", "if TYPE_CHECKING: from dejima.sql import dialect"),
    ],
)
def test_planted_violation_is_found(modules, list_violations, module, text):
    assert module in modules
    packages = [module, "sql", "backends.sqlite.system", "backends.postgresql.system"]
    related_modules = {name: each for name, each in modules.items() if is_within(name, packages)}
    [violation] = list_violations(related_modules | {module: parse_module(module, text)})
    assert module in violation


def test_every_exception_is_in_use(modules):
    imports = list_own_imports(modules)
    unused = [
        package
        for back_end, packages in SINGLE_DATABASE_MODULES.items()
        for package in packages
        if not any(
            is_within(each.module, [package]) and is_within(each.name, [f"backends.{back_end}"])
            for each in imports
        )
    ]
    assert unused == []


def list_protocol_imports(modules):
    return [name.split(".") for module, name in list_imports(modules) if is_within(module, ["protocol"])]


def test_only_sql_package_imports_sqlglot(modules):
    imports = list_imports(modules)
    assert {get_package(module) for module, name in imports if is_within(name, ["sqlglot"])} == {"sql"}


def test_protocol_imports_no_io_or_clock(modules):
    io_modules = {"apsw", "asyncio", "os", "pathlib", "psycopg", "socket", "ssl", "threading", "time"}
    imported = {name[0] for name in list_protocol_imports(modules)}
    assert "msgspec" in imported
    assert imported & io_modules == set()


def test_protocol_calls_no_database(modules):
    """It imports no type with a connection, and names no method of one, except those that need none."""
    imported = {name[-1] for name in list_protocol_imports(modules)}
    assert "RunTrials" in imported
    assert imported.isdisjoint(
        {"Adapter", "CommitStore", "Database", "Engine", "ManagedDatabase", "Reader", "RowStore"}
    )
    methods = {
        name
        for name in (*dir(Database), *dir(Reader), "run_job", "run_serial_trial")
        if not name.startswith("_")
    }
    methods -= {*dir(LockEstimator), *dir(ScanRunner), "close"}
    calls = [
        f"{module}:{node.lineno}"
        for module, (tree, _) in modules.items()
        if is_within(module, ["protocol"])
        for node in ast.walk(tree)
        if isinstance(node, ast.Attribute) and node.attr in methods
    ]
    assert "apply_commits" in methods
    assert calls == []


@pytest.mark.parametrize(
    ("module", "libraries"),
    [
        ("dejima.cli.main", {"apsw", "cryptography", "httpx", "psycopg", "sqlglot", "z3"}),
        ("dejima.server.witness", {"cryptography", "psycopg", "sqlglot", "typer", "z3"}),
        ("dejima.server.peer", {"cryptography", "httpx", "psycopg", "pygwire", "typer", "z3"}),
        ("dejima.server.workers.attempt_host", {"caio", "cryptography", "httpx", "typer", "z3"}),
        ("dejima.tools.deployed_node", {"cryptography", "httpx", "psycopg", "rich", "sqlglot", "typer"}),
    ],
)
def test_process_does_not_load_unused_libraries(module, libraries):
    script = f"import sys, {module}; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert libraries.intersection(loaded) == set()
