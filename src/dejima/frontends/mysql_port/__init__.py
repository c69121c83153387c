"""The SQL port of a MySQL or MariaDB member, which speaks that server's protocol."""
