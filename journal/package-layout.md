# The package layout

**Problem.** `database/` had 203 files and mixed contracts, the engine, migrations and two back ends. Its 62 flat files lay on 24
import levels, and a reviewer could not predict where a change belonged.

**Choice.** `model/`, `engine/`, `backends/`, `frontends/` and `verification/`, with subpackages by job, in one commit that changes
no behavior. The protocol has `sequencer`, `attempts`, `transactions`, `contention`, `consensus` and `membership`.

**Options not taken.** The review that proposed this layout had four more moves:

| Move | Why not |
|---|---|
| `runtime` and `server` into `node/` | The front ends import `runtime`, and `server` imports them, so the packages would form a cycle. `python -m dejima.server` is also a documented command. |
| `replication` into `storage/` | It imports `runtime`, which imports `storage`. |
| `cli`, `tools` and `proofs` into `admin/` | `dejima.tools` is a public name. `cli` imports `verification`, which imports `tools`. |
| The back-end interface into `backends/` | The engine would import the package that imports it. Its user owns it: `engine/backend.py`. |

No stored value names a module: logs and messages use msgspec tags, and pickle only travels between the processes of one peer.

## Review

A model that had not seen the source guessed where five changes belong, from the file names and the table of packages alone.

| Change | Guess | The code | Result |
|---|---|---|---|
| A column type `interval` | `sql/domains.py`, `model/values.py`, and each back end's `domains.py` and `values.py` | `ColumnType` in `config/model.py`, then `model/values.py`. 21 files name an existing type, `uuid`. | Partly. "Domain" suggests a type, but those files encode lock keys. |
| Refusing a PostgreSQL catalog feature | `backends/postgresql/catalog/checks.py` | `schema.py` and `queries.py` of that package | Right package, wrong file: it analyzes CHECK constraints. |
| Another retry condition | `protocol/transactions/retries.py` | The same | Hit |
| A field in the feed's events | `engine/commits/feed.py`, `frontends/http/openapi.py`, `client/results.py` | Also `engine/interface.py` and `frontends/http/changes.py` | Partly. The listing that it read had lost the name `changes.py`. |
| A limit on a catch-up chunk | `protocol/membership/suspension/catch_up_source.py` | Its base class in `membership/copy_source.py`, and `key_queue.py` | Right package. An override in the guessed file would work. |

So it found a right package five times, and all the files once. `checks.py` is now `check_constraints.py`, and the architecture page
lists the five changes. The review was not repeated after that.

The test of cycles first exempted all annotation imports of two packages, then eight named ones, and now none. Each was an object that calls its owner.
I expected that a protocol class for each would repeat most of the owner's attributes. Five needed only one end of a worker's channel, which is now a class of its own, and three got a short protocol.
