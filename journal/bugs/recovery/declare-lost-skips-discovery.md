# `declare-lost` does not discover replaced coordinators

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An operator's profile was idle while every coordinator was replaced. After a power loss, its `alliance status`
reached the new ones and advised `declare-lost`. That command called only the removed addresses, and failed after 30 s (2 of 2
runs). It succeeded if the profile was used once before the power loss.

**Cause.** `sendDeclaration` calls the profile's addresses. Only calls to the leader ask the storage nodes, and only a leader's
list is saved.

**Fix.** The command also asks a storage node for the coordinators, and sends the declaration to every address that it has discovered.

**Cost.** Up to 3 s, if storage nodes are silent.

**Test.** `TestDeclareLostDiscoversReplacedCoordinators`.
