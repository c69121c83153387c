"""A peer with standbys, whose replicas run the production election and replication."""
