"""`dejima receipt`."""

from pathlib import Path
from typing import Annotated

import typer

from dejima.cli.arguments import AllianceDirectory, NodeName

app = typer.Typer(no_args_is_help=True, help="Prove to a third party what a member has committed.")


@app.command("export")
def export_receipt(
    directory: AllianceDirectory,
    name: NodeName,
    transaction_id: Annotated[str, typer.Argument(help="From the write's reply or the change feed.")],
    signer: Annotated[str, typer.Option(help="The member whose signature the receipt has.")],
    output: Annotated[Path, typer.Option(help="The JSON file to write.", dir_okay=False)],
    group: Annotated[str | None, typer.Option(help="Only the changes of this group.")] = None,
    table: Annotated[str | None, typer.Option(help="Only the changes of this shared table.")] = None,
    offset: Annotated[int, typer.Option(help="Skip this many changes of a large transaction.", min=0)] = 0,
) -> None:
    """Write the changes of one transaction with a member's signature. Exit 1 if none exists yet."""
    from dejima.receipts.export import MAX_CHANGE_COUNT, ReceiptQuery
    from dejima.tools.receipts import save_receipt

    receipt = save_receipt(
        directory, name, ReceiptQuery(transaction_id, signer, group, table, offset), output
    )
    typer.echo(f"Wrote {output}. Signer: {signer}. Changes: {len(receipt.changes)}.")
    if len(receipt.changes) == MAX_CHANGE_COUNT:
        typer.echo(f"A receipt holds no more. Export any others with --offset {offset + MAX_CHANGE_COUNT}.")


@app.command("verify")
def verify_receipt(
    file: Annotated[Path, typer.Argument(help="A file from `dejima receipt export`.")],
    authority_file: Annotated[Path, typer.Option(help="The certificate of the alliance's authority.")],
) -> None:
    """Check a receipt offline, and print its signer and its changes. Exit 1 if it is not valid."""
    from dejima.receipts import document, verification

    receipt = verification.verify_receipt(file.read_bytes(), authority_file.read_bytes())
    typer.echo(f"Valid: {receipt.signer} has signed that it committed these changes.")
    for change in (proved.change for proved in receipt.changes):
        old, new = (document.encode_change(row).decode() for row in (change.old, change.new))
        names = (
            f"{key}={getattr(change, key)!r}" for key in ("transaction_id", "commit_time", "group", "table")
        )
        typer.echo(f"{' '.join(names)}\n  old: {old}\n  new: {new}")
