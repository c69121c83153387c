"""Applies decided commits, and stores their positions and results."""
