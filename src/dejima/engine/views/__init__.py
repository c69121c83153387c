"""Computes the changes of shared views from captured row operations."""
