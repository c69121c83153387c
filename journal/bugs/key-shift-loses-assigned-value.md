# A key shift committed without a value that it assigned

**Found by.** Independent tester (a model), recovery and protocol

**Symptom.** Two groups share different columns of one table. `UPDATE item SET id = id - 1, amount = 3` commits, but one row keeps its
old amount at every peer, the origin included. That row takes the key of a row whose amount was already 3.

**Cause.** That key has no change in the view of `amount`, only a marker. The receiver moves the rows through the other view, and the
moved row's old amount then looks like its own change. It returns to the origin, where it contradicts no change that was sent.

**Fix.** A delta has a change for every key that a marker names, also if both rows are equal. The old value then contradicts it, and
hints order the senders as for any update. A member sends, withholds and consumes a shift whole. Only the first putback for a row
moves it, and the other views then write it under its new key. Amendment rounds follow a row to its new key, and move it once.

| 80 random layouts in the simulator: correct / rejected / wrong | First fix | This fix |
|---|---|---|
| Plain | 72 / 7 / 1 | 79 / 1 / 0 |
| With an amendment | 43 / 35 / 2 | 74 / 6 / 0 |
| In chunks | 67 / 13 / 0 | 80 / 0 / 0 |
| Some members have no private column | 64 / 16 / 0 | 79 / 1 / 0 |

Each remaining rejection also occurs if the rows move to unused keys. Of 200 plain layouts, 683fc72 has 175 / 14 / 11 and the fix 195 / 5 / 0.

**Failed attempt.** The first fix let the receiver read the omitted row, and the origin refuse its overwriting. A receiver cannot tell
an omitted change from a withheld one, so values were still lost, and most affected writes were rejected.

**Cost.** One more change per equal row. A member without private data now moves shifted rows too, where it used to overwrite them.

**Test.** `tests/protocol/test_key_shifts.py`, `tests/promises/test_key_updates.py`
