# `uninstall` reported a writable SQLite database whose triggers could not run

Found by an independent tester (a model), membership.

The command said that direct writes work, but a trigger that calls `dejima_origin()` made them fail: SQLite stores no functions, and only
the peer's connections define it. The command now names those objects and the remedies. Replacing the calls with the member's name
was rejected: it would edit the member's schema, and record wrong origins after a later resynchronization.

Test: `test_uninstall_names_the_sqlite_objects_that_need_the_origin_function`.

Cost: none beyond one read of the schema in the command.
