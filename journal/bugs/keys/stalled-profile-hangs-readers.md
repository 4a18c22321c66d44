# A stalled disk under a reader's profile hangs its pinned reads

**Found by** an independent tester (a model). It was an unreleased regression: 0.5.0 does not have it.

**Symptom.** The file system with a gateway's profile was frozen, and one batch was accepted. In two runs of two, a listing of the earlier,
pinned version gave no answer in 62 s, and a signed URL none in 20 s. The gateway logged nothing, and recovered with the disk. Both
requests succeeded without the stall.

**Cause.** Opening a pinned view asks for the latest version, to report recalls. `acceptTree` saves that version before it returns.
`writeState` takes no context, so it outlasts `optionalCallTimeout` and the caller's deadline. A failed save is tolerated, but a stalled one is not.

**Fix.** [The change that caused it](../readers/gateway-forgets-versions.md) was undone.

**Test.** It depended on that code, and was removed with it.
