# `remove-node` relies on the write quorum of nodes that no site reaches

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A firewall refused connections to two of five storage nodes from the sites and the other three. The coordinators reached
them, and their own connections worked. Publishes were accepted. The removal of a healthy node succeeded, and publishes then timed out
(2 of 2 runs). It was refused if the firewall blocked the coordinators too. Release 0.5.0 removed the node and kept publishing.

**Cause.** `canWriteAfterChange` is satisfied by any remaining node that has a write quorum. Only the two blocked nodes had one.

**Suggested fix.** Count a writer only if at least half of the other remaining nodes that report do not miss it in their heartbeats.

**Test.** `TestRemovalDoesNotRelyOnWritersThatMostNodesCannotDial`, an expected failure.
