"""Plain data that every layer shares: changes, lock sets, transactions and values."""
