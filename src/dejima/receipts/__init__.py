"""Signed evidence of the changes that each member has committed. Start at `keeper.py`."""
