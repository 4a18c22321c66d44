# A restore undoes a drain after `remove-node` has said "can be shut down"

**Found by** an independent tester of 0.6.0 (a model).

**How it showed.** A storage node was replaced, with latency on the coordinators' responses to the storage nodes. `remove-node` exited
with 0. Every coordinator then lost its disk at once, and the removed node was erased. The restored ledger listed it as draining.

| Storage nodes | Latency | Result | Runs | With the coordinators lost 4 s later |
|---|---|---|---|---|
| One, removed 3 s after its replacement started | 0.7 s | 2 to 5 of 7 accepted batches were unreadable, and the pool ID changed | 7 of 7 | 0 of 3 |
| Three, of which another was lost too | 0.9 s | The pool ID changed | 4 of 4 | 0 of 2 |
| One or three | 0.4 s | Any of these | 0 of 2 | Not run |

**Cause.** `removeNode` returns once `get-directory` omits the node. That call does not wait for the archives, so they can lack the
last `ReplaceLayouts`. The restored layouts then name the erased node, which also counts as a silent archive of the old membership.

**Fix.** After the drain, `removeNode` calls `get-key-status`, a read that waits for the archives. `get-status` does not wait.
A repeat of the command already waited, in `getCheckedDirectory`.

**Cost.** One more call. The command fails if the archives poll but do not sync in time, and can be repeated.

**Test.** `TestRemoveNodeWaitsUntilTheEndOfTheDrainIsArchived`.
