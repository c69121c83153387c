"""Paxos Commit: proposers, witnesses, the delivery of decisions, and fencing."""
