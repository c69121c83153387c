"""Serializable data sharing between independent databases through updatable views."""

__version__ = "0.2.0"
