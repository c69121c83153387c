"""The node types of syntax trees, as `exp`, and functions that navigate a tree."""

from sqlglot import exp as exp
