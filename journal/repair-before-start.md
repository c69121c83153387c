# Repairing rows before a group starts

A group's first start compares checksums in one round of offers, which is safe only because no copy can change meanwhile. Accepting
repairs in that stage breaks it: two members that each adopt the other's row would each find the other's old offer equal, and both would start.

A reload therefore turns a failed first start into an ordinary join. Writes to a joining view are private, and the switch compares the
copies again in one transaction. We did not make that automatic, because an application's writes would then stay local without anybody having asked for it.
