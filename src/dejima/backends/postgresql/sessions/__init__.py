"""The server connections of SQL-port clients, and what the peer needs to know about their statements."""
