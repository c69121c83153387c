# Low disk space deleted the only archive

**Found by.** An independent tester (a model), operator's tools.

**Symptom.** After its mirror was rebuilt, a peer with under 1 GiB free deleted its archive. A backup within the retention was
then refused.

**Cause.** The peer assumed that its mirror had the same segments.

**Fix.** No archive deletes a segment before its retention ends.

**Cost.** A peer's disk that is too small for the retention fills up, as a mirror's does. It warns with `log_disk_nearly_full`.

**Test.** `test_low_disk_space_keeps_the_segments_that_a_rebuilt_mirror_lacks`. `test_backup_is_refused_without_its_segments`
relied on the deletion, and now deletes the files itself.
