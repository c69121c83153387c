"""`dejima diff`."""

import os
from collections import Counter
from collections.abc import Iterable
from contextlib import closing
from functools import partial
from itertools import chain
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from dejima.cli.arguments import AllianceDirectory, DataDirectory, NodeName

if TYPE_CHECKING:
    from dejima.tools.differences import Difference

_EFFECT_TEXTS = {
    "insert": "would be inserted into {}",
    "update": "would be updated in {}",
    "delete": "would be deleted from {}",
    "keep": "would stay in {} and reference an updated row",
}


def list_differences(
    directory: AllianceDirectory,
    name: NodeName,
    json_file: Annotated[
        Path | None, typer.Option("--json", help="Write the rows to this file, and print only counts.")
    ] = None,
    export_directory: Annotated[
        Path | None, typer.Option("--export", help="Instead, write one file per group for its other members.")
    ] = None,
    partner_files: Annotated[
        list[Path] | None, typer.Option("--partner-file", help="A file of a partner's --export.")
    ] = None,
    replace_rows: Annotated[
        bool, typer.Option("--replace-rows", help="Also list the base rows that replace_rows would affect.")
    ] = False,
    data_directory: DataDirectory = None,
) -> None:
    """List every shared row that differs from a partner's, without writing. Exit 1 if any does."""
    from dejima.config.alliance import load_alliance
    from dejima.config.peer import get_peer_directory
    from dejima.tools.differences import CopyStore
    from dejima.tools.member_rows import open_member_copy, open_member_rows
    from dejima.tools.replacement import add_effects

    alliance = load_alliance(directory)
    with closing(CopyStore(alliance, name)) as store:
        with open_member_rows(directory, alliance, name, data_directory) as scan:
            store.add_member(name, scan)
        if export_directory is not None:
            export_directory.mkdir(parents=True, exist_ok=True)
            for group_name, group in store.groups.items():
                _write_lines(
                    file := export_directory / f"{name}.{group_name}.jsonl", store.encode_export(group_name)
                )
                typer.echo(f"Send {file} only to {', '.join(sorted(set(group.members) - {name}))}.")
            return
        for file in partner_files or ():
            store.add_export(file)
        for partner in filter(store.list_missing_groups, alliance.peers):
            if (get_peer_directory(directory, partner) / "peer.toml").exists():
                with open_member_rows(directory, alliance, partner, None) as scan:
                    store.add_member(partner, scan)
        open_copy = partial(open_member_copy, directory, alliance, name, data_directory)
        differences = add_effects(open_copy, store) if replace_rows else store.list_differences()
        summary = _report_differences(name, differences, json_file) + [
            f"{group} is not compared with {partner}: pass its export as --partner-file"
            for partner in alliance.peers
            for group in store.list_missing_groups(partner)
        ]
    typer.echo("\n".join(summary) or f"Every shared row of {name} equals its partners' copies.")
    raise typer.Exit(1 if summary else 0)


def _report_differences(name: str, differences: Iterable["Difference"], json_file: Path | None) -> list[str]:
    """Print or store each of `differences`, and return a line with the count of each kind."""
    counts: Counter[tuple[str, str]] = Counter()

    def encode_difference(item: "Difference") -> bytes:
        owner = name if item.rows else item.partner
        kind = "with other values" if item.rows and item.partner_rows else f"only at {owner}"
        subject = f"{item.group}_{item.table} with {item.partner}"
        kinds = [kind, *(_EFFECT_TEXTS[effect.action].format(effect.table) for effect in item.effects)]
        kinds += [f"would be refused: {item.refusal}"] if item.refusal else []
        counts.update((subject, each) for each in kinds)
        return msgspec.json.encode(item)

    lines = map(encode_difference, differences)
    if json_file is None:
        for line in lines:
            typer.echo(line)
    else:
        _write_lines(json_file, chain([b"[", next(lines, b"")], (b",\n" + line for line in lines), [b"]\n"]))
    return [f"{table}: {count} {kind}" for (table, kind), count in sorted(counts.items())]


def _write_lines(file: Path, lines: Iterable[bytes]) -> None:
    with open(file, "wb", opener=partial(os.open, mode=0o600)) as stream:
        stream.writelines(lines)
