"""Client writes at their origin: admission, sessions, retries, and the selection of batches."""
