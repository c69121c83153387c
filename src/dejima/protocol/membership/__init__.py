"""Starting, changing and repairing groups. Start at `manager.py`."""
