"""Deterministic simulation of the production peers and witnesses on in-memory SQLite."""
