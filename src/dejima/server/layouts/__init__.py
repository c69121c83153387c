"""A prototype of a process layout, which LAYOUT in the environment of a peer turns on."""
