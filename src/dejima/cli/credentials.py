"""`dejima certificate` and `dejima token`."""

from pathlib import Path
from typing import Annotated

import typer

from dejima.cli.arguments import AllianceDirectory, NodeName

KeyFile = Annotated[Path, typer.Option(help="The authority's private key. Keep it off the nodes' machines.")]

certificate_app = typer.Typer(no_args_is_help=True, help="Create, sign and install node certificates.")
token_app = typer.Typer(no_args_is_help=True, help="Manage the client tokens of a peer.")


@certificate_app.command("authority")
def create_authority(
    directory: AllianceDirectory,
    key_file: KeyFile,
    rotate: Annotated[
        bool, typer.Option("--rotate", help="Add a successor to the existing authority.")
    ] = False,
) -> None:
    """Create the alliance's certificate authority."""
    from dejima.tools import credentials

    authority_file = credentials.create_authority(directory, key_file, is_rotation=rotate)
    typer.echo(f"Wrote {authority_file}. Give it to every member, together with alliance.toml.")


@certificate_app.command("retire")
def retire_authorities(directory: AllianceDirectory, key_file: KeyFile) -> None:
    """End a rotation: remove every authority except that of the key file."""
    from dejima.tools import credentials

    authority_file = credentials.retire_authorities(directory, key_file)
    typer.echo(f"Wrote {authority_file}. Give it to every member, once all nodes have new certificates.")


@certificate_app.command("request")
def create_request(directory: AllianceDirectory, name: NodeName) -> None:
    """Create a node's private key and signing request, on its own machine."""
    from dejima.tools import credentials

    typer.echo(f"Wrote {credentials.create_request(directory, name)}. Send it to the authority's operator.")


@certificate_app.command("sign")
def sign_request(
    directory: AllianceDirectory,
    name: NodeName,
    request: Annotated[Path, typer.Argument(help="The signing request that the node's operator sent.")],
    key_file: KeyFile,
    output: Annotated[Path | None, typer.Option(help="The certificate to write. Default: NAME.crt.")] = None,
    host: Annotated[
        list[str] | None, typer.Option(help="A host name or address of its client ports.")
    ] = None,
    days: Annotated[int, typer.Option(min=1, max=3650, help="The validity period.")] = 825,
) -> None:
    """Issue the certificate of node NAME."""
    from dejima.tools import credentials

    output = output or Path(f"{name}.crt")
    output.write_bytes(credentials.sign_request(directory, name, request, key_file, host or (), days))
    typer.echo(f"Wrote {output}. Send it to the operator of {name}.")


@certificate_app.command("install")
def install_certificate(
    directory: AllianceDirectory,
    name: NodeName,
    certificate: Annotated[Path, typer.Argument(help="The certificate that the authority issued.")],
) -> None:
    """Check a node's new certificate and switch to it."""
    from dejima.tools import credentials

    credentials_file = credentials.install_certificate(directory, name, certificate)
    typer.echo(f"Wrote {credentials_file}. If the node is running, run `dejima reconfigure`.")


@token_app.command("create")
def create_token(
    directory: AllianceDirectory,
    name: NodeName,
    read_only: Annotated[bool, typer.Option("--read-only", help="The token cannot write.")] = False,
) -> None:
    """Add a client token and print it. `dejima reconfigure` puts it into effect."""
    from dejima.tools import credentials

    typer.echo(credentials.add_token(directory, name, read_only=read_only))
