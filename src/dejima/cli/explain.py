"""`dejima explain`."""

from typing import Annotated

import typer

from dejima.cli.arguments import AllianceDirectory, DataDirectory
from dejima.errors import DejimaError


def explain_peer(
    directory: AllianceDirectory,
    peer: Annotated[str, typer.Argument(help="The member's name in alliance.toml.")],
    share: Annotated[str | None, typer.Option(metavar="GROUP.TABLE", help="Print only this share.")] = None,
    statement: Annotated[
        list[str] | None, typer.Option(metavar="SQL", help="Show what this would change. Repeatable.")
    ] = None,
    parameters: Annotated[str, typer.Option(metavar="JSON", help="The statements' :name values.")] = "{}",
    origin: Annotated[
        str | None, typer.Option(metavar="MEMBER", help="Receive the statements' changes from this member.")
    ] = None,
    data_directory: DataDirectory = None,
) -> None:
    """Print the SQL and the locks of a member's shares, or the effect of statements. Nothing is committed."""
    import msgspec

    from dejima.frontends.http.bodies import decode_transaction
    from dejima.tools import explain

    try:
        values = msgspec.json.decode(parameters, type=dict[str, msgspec.Raw])
    except msgspec.DecodeError as error:
        raise DejimaError(f"--parameters must be a JSON object: {error}") from None
    if origin is not None:
        explain.check_origin(directory, peer, origin)
    with explain.open_current_copy(directory, peer, data_directory, needs_rows=bool(statement)) as engine:
        if share or not statement:
            typer.echo("\n".join(explain.describe_shares(engine, share)))
        if statement:
            body = msgspec.json.encode(
                {"statements": [{"sql": sql, "parameters": values} for sql in statement]}
            )
            request, _ = decode_transaction(body, None, engine.get_catalog().dialect)
            typer.echo("\n".join(explain.describe_transaction(engine, list(request.statements), origin)))
