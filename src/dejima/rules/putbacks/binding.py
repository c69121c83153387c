"""Turns `old.x` and `new.x` into bind parameters, and leaves the rest of the member's SQL as written."""

from itertools import groupby

from dejima.config.model import SharedTable
from dejima.errors import ConfigurationError
from dejima.rules.putbacks.form import Parameter, RuleStatement
from dejima.sql.dialect import Dialect, ParameterReference
from dejima.sql.errors import StatementError
from dejima.sql.tokens import is_blank, is_parameter


class StatementBinder:
    def __init__(self, shared_table: SharedTable, dialect: Dialect, file: str) -> None:
        self._table = shared_table
        self._columns = shared_table.columns
        self._dialect = dialect
        self._file = file

    def bind_script(
        self, sql: str, key: str, row_names: tuple[str, ...] = ("old", "new"), *, is_condition: bool = False
    ) -> tuple[RuleStatement, ...]:
        """Return the statements of `sql`, which may refer only to the rows in `row_names`."""
        try:
            tokens = self._dialect.split_tokens(sql)
        except StatementError as error:
            raise ConfigurationError(self._file, key, str(error), "correct the SQL") from None
        parts = [list(part) for is_separator, part in groupby(tokens, ";".__eq__) if not is_separator]
        statements = [
            self._bind_tokens(part, key, row_names, is_condition)
            for part in parts
            if not all(map(is_blank, part))
        ]
        if not statements:
            fix = 'write SQL or "reject", or omit the key to derive the putback'
            raise ConfigurationError(self._file, key, "the value contains no statement", fix)
        return tuple(statements)

    def _bind_tokens(
        self, tokens: list[str], key: str, row_names: tuple[str, ...], is_condition: bool
    ) -> RuleStatement:
        indexes = [index for index, token in enumerate(tokens) if not is_blank(token)]
        words = ["", *(tokens[index].strip('"`[]').lower() for index in indexes), "", ""]
        parameters: dict[str, Parameter] = {}
        output, references = list(tokens), list[ParameterReference]()
        for position, index in enumerate(indexes):
            self._check_token(tokens[index], key)
            previous, row_name, separator, column = words[position : position + 4]
            if row_name in ("old", "new") and separator == "." and previous != ".":
                parameter = self._create_parameter(row_name, column, key, row_names)
                parameters[parameter.name] = parameter
                end = indexes[position + 2]
                output[index : end + 1] = [f":{parameter.name}"] + [""] * (end - index)
                references.append((index, column))
        self._dialect.add_parameter_types(output, references, self._table, is_condition)
        return RuleStatement("".join(output[indexes[0] : indexes[-1] + 1]), key, tuple(parameters.values()))

    def _check_token(self, token: str, key: str) -> None:
        if self._dialect.is_native_parameter(token) or is_parameter(token):
            cause = f"a rule cannot use the bind parameter {token}"
            raise ConfigurationError(self._file, key, cause, "write old.COLUMN or new.COLUMN")

    def _create_parameter(
        self, row_name: str, column: str, key: str, row_names: tuple[str, ...]
    ) -> Parameter:
        if column not in self._columns:
            cause = f"{row_name}.{column} is not a column of the shared table"
            raise ConfigurationError(self._file, key, cause, f"use one of {', '.join(self._columns)}")
        if row_name not in row_names:
            cause = f"{row_name}.{column} is undefined, because this operation has no {row_name} row"
            raise ConfigurationError(self._file, key, cause, f"write {row_names[0]}.{column}")
        return Parameter(f"{row_name}_{column}", row_name == "new", list(self._columns).index(column))
