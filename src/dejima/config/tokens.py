"""The files with a peer's client tokens."""

from collections.abc import Mapping
from pathlib import Path

from dejima.config.document import read_text
from dejima.errors import ConfigurationError

WRITE_TOKEN_FILE_NAME, READ_TOKEN_FILE_NAME = "write_tokens", "read_tokens"
MIN_TOKEN_LENGTH = 16


def read_tokens(token_file: Path, environment: Mapping[str, str]) -> tuple[str, ...]:
    """Return the tokens in `token_file` and in the variable of `environment` that is named after it."""
    variable = f"DEJIMA_{token_file.name.upper()}"
    entries = [("environment", variable, token) for token in environment.get(variable, "").split(",")]
    if token_file.exists():
        check_file_mode(token_file)
        for index, line in enumerate(read_text(token_file).splitlines()):
            entries.append((str(token_file), f"line {index + 1}", line.partition("#")[0]))
    tokens = []
    for source, location, text in entries:
        if not (token := text.strip()):
            continue
        if len(token) < MIN_TOKEN_LENGTH or not all("!" <= character <= "~" for character in token):
            cause = f"a token needs at least {MIN_TOKEN_LENGTH} ASCII characters, without spaces"
            raise ConfigurationError(source, location, cause, "generate one with `dejima token create`")
        tokens.append(token)
    return tuple(tokens)


def check_file_mode(file: Path) -> None:
    """Refuse a secret that users other than its owner can access."""
    if (mode := file.stat().st_mode & 0o777) & 0o077:
        raise ConfigurationError(
            str(file), "(file)", f"mode {mode:03o} lets other users access this secret", f"chmod 600 {file}"
        )
