# A publication could block or undo a revocation

**Found by.** A review of the journal and the manual (a model). The last two cases came from reading the code for the
fix.

**Symptom.** One that was signed under a clock far in the future blocked all later ones. A later one with a lower
generation accepted the old key again. A peer whose own files were refused never activated a publication.

**Cause.** The version is the time of signing, only the latest generations were kept, and a publication took effect only
as part of a reload.

**Fix.** Nodes refuse a version more than 5 minutes ahead, and treat such a stored one as absent. They keep the highest
generations, and apply published nodes before the reload.

**Cost.** A node whose clock is more than 5 minutes behind adopts a publication late. A generation cannot be lowered by
publication.

**Test.** `tests/operations/test_revocations.py`
