# During an upgrade, an empty disk blocks a later operator's `declare-lost`

**Found by** an independent tester of 0.6.0 (a model), in the fix of [declare-lost-stale-authorization](declare-lost-stale-authorization.md).

**Symptom.** Three of five coordinators were upgraded, and all five crashed. One of 0.5.0 returned with an empty disk, and the other was lost.
`declare-lost` by an operator other than the founding one failed. It advised starting the running coordinator, or declaring it lost too.
The command succeeded before that fix. It still does for the founding operator, or if that coordinator is upgraded.

**Cause.** `fetchNewestDirectory` counts the refusal of an unknown call as silence, so no upgraded coordinator accepts the declaration.
The one of 0.5.0 authorizes from its own state, which has only the founding members.

**Fix.** [That authorization](declare-lost-stale-authorization.md) was undone.

**Test.** Its test hid the new call with a proxy, and was removed with that call.
