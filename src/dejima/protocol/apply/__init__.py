"""From a decision to the database: the global order, and the queue of commits."""
