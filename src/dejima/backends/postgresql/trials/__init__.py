"""Runs trials in server transactions that are rolled back."""
