# Notifications arrived out of commit order

**Found by.** Independent tester (a model), clients and connectors

**Symptom.** With concurrent writes that repeat a payload, a listener's last notification had an older value than the row.

**Cause.** The server merges equal notifications of a transaction, so the apply sent the repetitions afterwards, grouped by count.

**Fix.** The notifications of a batch are sent in order, and the first repetition starts the next server transaction.

**Cost.** The notifications after a repetition follow the apply directly, so a crash between the two loses them, as it did the
repetitions.

**Test.** `tests/backends/postgresql/test_notifications.py::test_notifications_of_one_batch_arrive_in_commit_order`
