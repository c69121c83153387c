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
