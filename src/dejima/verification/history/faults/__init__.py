"""Injects faults into the processes, disks and connections of a cluster on this machine."""
