"""One try to commit a batch of steps: trials, propagation and votes."""
