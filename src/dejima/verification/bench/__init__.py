"""Benchmarks: generated alliances, a load generator, verification and reports."""
