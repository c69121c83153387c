"""Checks evidence against the promises, without any I/O.

A change feed is a peer's claim about its order of commits. `effects` compares the claim with what clients
were told, `reads` with what the database showed, and `order` with the claims of the other peers.
"""
