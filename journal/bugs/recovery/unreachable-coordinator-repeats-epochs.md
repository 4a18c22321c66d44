# A coordinator that no node could dial began one epoch after another

**Found by** the simulation of degraded nodes, while fixing the hangs of 0.7.0 (a model).

**Symptom.** After the restart of another coordinator, no leader served until the unreachable one was killed.

**Cause.** Its own calls worked, so it collected the promises. The others' polls never reached it, so it admitted nobody. It tried
again after 2 s, usually before they had finished yielding to it.

**Fix.** The founder of an epoch that had no leader yields too, so it goes last.

**Test.** `TestDegradedNodeIsNoWorseThanADeadOne`, case "unreachable leader".
