"""Scalar expressions: their text as the member wrote it, and their value where Python can compute it."""
