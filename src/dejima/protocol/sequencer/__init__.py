"""The state that all attempts of a peer share: locks, the timestamp order and the apply queue."""
