"""Standbys: the replicas of one member's peer, of which the witnesses make one the primary."""
