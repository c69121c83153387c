"""The command line of the Datalog verification and benchmark."""

import tempfile
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.datalog.scaling import measure_file
from benchmarks.datalog.verification import verify_file
from dejima.errors import DejimaError
from dejima.verification.bench.parameters import DatabaseKind

SMALL_ROW_COUNT = 10_000
MAX_TIME_RATIO = 1.5

RulePath = Annotated[Path, typer.Argument(exists=True, help="A rule file, or a directory tree of .dl files.")]

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)


def _report_files(path: Path, run_file: Callable[[Path, Path], tuple[str, str]]) -> None:
    """Print the verdict and the details of `run_file(rule file, scratch directory)` for each file."""
    verdicts = Counter[str]()
    for rule_file in sorted(path.rglob("*.dl")) if path.is_dir() else [path]:
        with tempfile.TemporaryDirectory(prefix="dejima-datalog-") as directory:
            try:
                verdict, details = run_file(rule_file, Path(directory))
            except DejimaError as error:
                verdict, details = "failed", str(error)
        verdicts[verdict] += 1
        typer.echo(f"{rule_file.name}: {verdict}: {details}")
    typer.echo(", ".join(f"{count} {verdict}" for verdict, count in verdicts.items()) or "no .dl file found")
    raise typer.Exit(int("failed" in verdicts or not verdicts))


@app.command("verify")
def verify_files(
    path: RulePath, database: DatabaseKind = DatabaseKind.SQLITE, updates: int = 200, seed: int = 1
) -> None:
    """Run `check`, then compare a cluster with a naive evaluator. An even seed omits the primary keys."""
    _report_files(path, lambda file, directory: verify_file(file, directory, database, updates, seed))


@app.command("scale")
def measure_files(
    path: RulePath, rows: Annotated[int, typer.Option(min=SMALL_ROW_COUNT)] = 1_000_000, seed: int = 1
) -> None:
    """Compare the CPU time of a one-row update at 10,000 rows and at --rows."""

    def compare_sizes(rule_file: Path, directory: Path) -> tuple[str, str]:
        small, large = measure_file(rule_file, directory, [SMALL_ROW_COUNT, rows], seed)
        verdict = "constant" if large <= MAX_TIME_RATIO * small else "growing"
        return verdict, f"{small * 1000:.3f} ms, {large * 1000:.3f} ms, ratio {large / small:.2f}"

    _report_files(path, compare_sizes)


if __name__ == "__main__":
    app()
