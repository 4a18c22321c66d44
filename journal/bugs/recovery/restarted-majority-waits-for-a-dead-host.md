# A restarted majority waits for a dead host

**Found by** the review of the documented limits of 0.5.0 (a model).

**Symptom.** After a power loss, four good coordinators of five wait for the fifth until an operator runs `declare-lost`.

**Cause.** Two of the four disks may be old, and the silent host may hold the only remaining copy of a command.

**Failed attempts.** A prototype ended the poll after 1 s without a silent minority, if the best log contained the archives.
Both variants passed the test below, and were discarded.

| Variant | Result in the simulation |
|---|---|
| Skip the silent voters | Even with archives that receive each entry as it is applied, 5 of 10,000 schedules had two leaders in one term. No archive records a vote. It also loses the command of the counterexample. |
| Declare them lost | It loses the command of the counterexample. It also removes a host that was only slow to start. |

**Counterexample.** The storage nodes and hosts 4 and 5 are down, and hosts 1 to 3 acknowledge a suspension. Hosts 2 and 3 return
with disks from before it, which is a minority, and host 1 is silent. Every running node is now in the state that it would
have without the suspension and the rollback. So no rule can serve in that case and wait in this one. On the real programs, the
archives confirmed the four disks after `declare-lost`, and the member was served. When host 1 was started instead, it stayed suspended.

**Still open.** A fix must change what an acknowledgment needs: always a majority of the archives, or else so many coordinators
that one current disk answers. Either blocks commands in failures that they now survive, such as the replacement of dead storage nodes.
The archives would also have to refuse the silent host's term, because it may still lead and extend them after their confirmation.

**Tests.** `TestRestartedMajorityServesWhileOneHostIsDead` is expected to fail. Both variants fail
`TestUnarchivedCommandSurvivesOnASilentVoter` and `TestSilentVotersTermGetsNoSecondLeader`.
