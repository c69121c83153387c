"""What the statements of a relayed transaction have done, as far as that decides how it commits."""

from msgspec import Struct


class Effects(Struct, gc=False):
    """Each field only changes from its default, and no ROLLBACK TO restores it."""

    may_write: bool = False
    """A statement with `SessionStatement.may_write` has run."""
    has_write: bool = False
    """A statement with `SessionStatement.has_write` has run."""
    has_effect: bool = False
    """A rollback could undo something that the captured rows do not reproduce."""
    has_session_effect: bool = False
    """The session may change beyond the transaction, and a repetition of its key would omit that."""
    holds_locks: bool = False
    """The backend has locks that must last until the changes are visible."""
    locked_tables: frozenset[str] = frozenset()
    """The managed tables that LOCK has named."""
    exempt_table: str = ""
    """The first table without capture that the transaction wrote."""
    has_temporary_writes: bool = False
    drops_at_commit: bool = False
    """A temporary table has ON COMMIT DROP."""
    has_unlocked_reads: bool = False
    """The transaction has read managed tables without the peer's locks, so it cannot write."""
    assumes_new_snapshots: bool = False
    """The peer's locks are valid only below REPEATABLE READ, which the commit verifies."""
    has_savepoints: bool = False
    has_nested_modes: bool = False
    """The end of a savepoint may change the access mode."""
    needs_confirmation: bool = False
    """A subtransaction may have undone captured rows, so the backend must list the remaining ones."""
    has_held_cursor: bool = False
    has_audited_cursor: bool = False
    """A cursor may run code whose reads and writes only the server can report."""
    may_have_writing_cursor: bool = False
    may_have_key: bool = False
    """The idempotency key was not known to be empty at the start, or a statement could have set it."""
    has_error: bool = False
    """The client has received an error."""

    def has_unmanaged_writes(self) -> bool:
        """Return whether it wrote tables whose deferred constraints and triggers the peer does not know."""
        return bool(self.exempt_table) or self.has_temporary_writes

    def has_written(self) -> bool:
        return (self.has_write and self.may_write) or self.has_unmanaged_writes()

    def needs_backend_commit(self) -> bool:
        """Return whether the transaction must stay open in its backend until the apply."""
        return self.has_effect or self.holds_locks or bool(self.exempt_table)
