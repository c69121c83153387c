"""Runs the steps of a trial: statements, putbacks and rules."""
