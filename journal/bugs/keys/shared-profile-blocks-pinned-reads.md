# Another process with its profile makes a gateway's pinned version unreadable

**Found by** an independent tester (a model). It was an unreleased regression: 0.5.0 does not have it.

**Symptom.** A gateway served version 8. One of three storage nodes stopped, a batch became version 9, and `pool versions` ran with the
gateway's profile. The coordinators and the other two storage nodes then died, and the first returned with all of version 8. In two runs
of two, a listing of version 8 failed with status 503 after 30 s, and a signed URL gave no answer in 20 s. Both succeeded if
`pool versions` used another profile.

**Cause.** `acceptTree` compares every version with the state file's, even one that this client has already accepted. Only a storage node
with the newer of the two has the proof.

**Fix.** [The change that caused it](../readers/gateway-forgets-versions.md) was undone.

**Test.** `TestPinnedVersionNeedsNoNodeWithAnotherClientsVersion`.
