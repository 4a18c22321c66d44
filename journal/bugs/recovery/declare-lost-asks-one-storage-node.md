# `declare-lost` asks only one storage node for the coordinators

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An operator's profile was idle, and one storage node of three was down, while every coordinator was replaced. After a
power loss, all storage nodes started. `alliance status` advised `declare-lost`, which called only the removed addresses and failed
after 30 s in 2 of 4 trials. With no outdated storage node, it succeeded in 10 of 10.

**Cause.** [The earlier fix](declare-lost-skips-discovery.md) is incomplete. `FindCoordinators` takes the list of one random storage
node that answers, and the retries of `sendDeclaration` do not ask again.

**Fix.** It asks every storage node at once.

**Test.** `TestDeclareLostDiscoversCoordinatorsDespiteAnOutdatedStorageNode`.
