# A rejection that waited for an apply caused vote timeouts

**Found by.** An audit of the design (a model).

**Symptom.** With an apply of 2 s, a duplicate insert was aborted and repeated twice before its rejection.

**Cause.** A participant that waited for the apply of a decided predecessor sent no `Progress`.

**Fix.** That wait counts as work.

**Cost.** None.

**Test.** `tests/protocol/test_batch_rejections.py`
