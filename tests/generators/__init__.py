"""Random tests on real peers. Run one as `python -m tests.generators.NAME`; see docs/testing.md."""
