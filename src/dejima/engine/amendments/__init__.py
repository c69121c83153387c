"""Amendments: a member stores another value than the incoming one, and every member adopts that value.

A step proceeds in rounds. Round 0 is the client's write, and the coordinator grants each later one to a
single member. What a group is told about a row in one round supersedes what it was told in earlier ones.
"""
