"""Changes a member's schema: installation, migrations and the replay of direct DDL."""
