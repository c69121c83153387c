"""The SQL front end: one lexer, parser, name resolver and expression compiler. Only it imports sqlglot."""
