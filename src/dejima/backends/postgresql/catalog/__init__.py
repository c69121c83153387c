"""Reads a member's schema from the server's catalog, and monitors it."""
