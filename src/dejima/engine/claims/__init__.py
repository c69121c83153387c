"""Runs claims, whose locks depend on the rows that they find."""
