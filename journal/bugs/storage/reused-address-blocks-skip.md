# A replacement at a dead node's address blocks the skip of lost files

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Three storage nodes lost their disks, and the operator recalled every batch. Two started again. The third was replaced
by a node on the same host and port, under the IPv4-mapped form of its address, which `add-node` accepts. `remove-node` for the dead
node did not return, and a node logged that it "answers again" (2 of 2 runs). By the code, a host name has the same effect.

The removal finished with another port, and before [skipped files were checked again](skipped-files-never-move.md).

**Cause.** `confirmSilence` took any answer at a leaving node's address for that node's. A heartbeat also compares the name in the
answer, so the node stayed silent for `confirmLosses`, and `skipFiles` failed in every round.

**Fix.** `confirmSilence` compares the name too. This costs nothing.

**Test.** `TestReplacementAtAnAliasOfTheRemovedAddressDoesNotBlockASkip`.
