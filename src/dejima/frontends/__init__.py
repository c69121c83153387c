"""The client-facing servers of a peer: HTTP and the PostgreSQL wire protocol."""
