# A storage node that missed a lift blocked the generator again

**Found by** an independent tester (a model), in the fix of [lift-blocks-again](lift-blocks-again.md).

**Symptom.** A node was paused for 4 s during a lift. After 12 of 18 lifts, it rejected a clean batch with its old window.

**Cause.** It took the lift's time from its cached directory.

**Fix.** Before it registers a batch with a failed window, the node fetches the leader's directory. If a lift has emptied
that window, it answers `unavailable`, and the site's retry meets an empty one.

**Cost.** One call to the leader for each batch that fails a window. A lift between that call and the registration
counts as earlier than the failure.

**Test.** `TestWindowFromBeforeAnUnseenLiftBlocksNothing`.
