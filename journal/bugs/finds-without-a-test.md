# Open bugs without a test

An independent tester (a model), guards, reproduced each on real processes. No fix was tried. The causes are from reading.

| Bug | Cause |
|---|---|
| A token can replace an audit table with a quoted name, and cannot drop a table whose name is any word of an audit function. | `sessions/protection.py` matches words, since f393b689. |
