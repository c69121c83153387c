"""What the PostgreSQL and MySQL ports share: the client's socket, and the sessions that the peer emulates."""
