"""Packages import one another in one direction only."""

import ast
import subprocess
import sys
from importlib.util import resolve_name
from pathlib import Path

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
    {"storage", "certificates"},
    {"protocol"},
    {"engine"},
    {"rules"},
    {"sql"},
    {"model"},
    {"config"},
    {"errors", "__init__", "__version__", "verification.__init__"},
]
"""A package may import only from the layers after its own."""
LAYER_INDEXES = {package: index for index, layer in enumerate(LAYERS) for package in layer}


def get_package(name_parts):
    """Return the entry of `LAYERS` for a module. The engine and the back ends still import each other."""
    package = ".".join(name_parts[1 : 3 if name_parts[1] == "verification" else 2])
    return "engine" if package == "backends" else package


def list_imports():
    """Yield the package, the file and the imported name's parts of each import in the source."""
    for file in SOURCE_DIRECTORY.rglob("*.py"):
        parts = file.relative_to(SOURCE_DIRECTORY.parent).with_suffix("").parts
        for node in ast.walk(ast.parse(file.read_bytes())):
            if isinstance(node, ast.Import | ast.ImportFrom):
                prefix = ""
                if isinstance(node, ast.ImportFrom):
                    prefix = resolve_name("." * node.level + (node.module or ""), ".".join(parts[:-1])) + "."
                for alias in node.names:
                    yield get_package(parts), file, (prefix + alias.name).split(".")


def test_packages_import_only_lower_layers():
    violations = [
        f"{file} imports {'.'.join(name)}"
        for package, file, name in list_imports()
        if name[0] == "dejima" and name[1:] and get_package(name) != package
        if LAYER_INDEXES[get_package(name)] <= LAYER_INDEXES[package]
    ]
    assert violations == []


def test_only_sql_package_imports_sqlglot():
    assert {package for package, _, name in list_imports() if name[0] == "sqlglot"} == {"sql"}


def test_protocol_imports_no_io_or_clock():
    io_modules = {"apsw", "asyncio", "os", "pathlib", "psycopg", "socket", "ssl", "threading", "time"}
    imported = {name[0] for package, _, name in list_imports() if package == "protocol"}
    assert "msgspec" in imported
    assert imported & io_modules == set()


def test_protocol_calls_no_database():
    """It imports no type with a connection, and names no method of one, except those that need none."""
    imported = {name[-1] for package, _, name in list_imports() if package == "protocol"}
    assert "RunTrials" in imported
    assert imported.isdisjoint({"CommitStore", "Database", "Engine", "ManagedDatabase", "Reader"})
    methods = {name for name in (*dir(Database), *dir(Reader), "run_job") if not name.startswith("_")}
    methods -= {*dir(LockEstimator), *dir(ScanRunner), "close"}
    calls = [
        f"{file}:{node.lineno}"
        for file in (SOURCE_DIRECTORY / "protocol").rglob("*.py")
        for node in ast.walk(ast.parse(file.read_bytes()))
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
        ("dejima.tools.deployed_node", {"cryptography", "httpx", "psycopg", "rich", "sqlglot", "typer"}),
    ],
)
def test_process_does_not_load_unused_libraries(module, libraries):
    script = f"import sys, {module}; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert libraries.intersection(loaded) == set()
