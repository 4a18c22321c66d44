# One storage node could install a forged directory on the others

Listed among the known bugs of 0.5.0, from the project's own notes.

**Symptom.** Without a leader, storage nodes and caches copy the directory from any node. A stolen one could lift a
suspension, or send a huge revision that outranked every later revocation until a restart. The test also showed that a
restarted node took a revision below the one that it had saved.

**Cause.** The directory was unsigned, and a copy was compared only with the revisions received since the start.

**Fix.** Coordinators sign the directory with the key of each trusted authority. From cluster version 4 on, a copy needs
such a signature. It always needs a revision above the known one. The pool key would not do: the storage nodes of an
earlier alliance hold it, and a restore can rename it. A quorum of copies would have kept a revocation from a node that
reaches only one informed peer.

**Limits.** Until an upgrade reaches cluster version 4, copies are unsigned. A stolen coordinator holds the authority's
key, and can still forge a directory until that is retired.

**Cost.** One ECDSA signature for each directory that a coordinator sends, or two during a rotation.

**Tests.** `TestForgedOrOutdatedDirectoryIsNotCopied`, `TestCopiedDirectoryNeedsAnAuthorityThatIsNotRetired`,
`TestUnsignedDirectoryIsCopiedDuringAnUpgrade`, `TestLeaderSignsTheDirectory`, `TestDirectoryKeepsItsDigestWhenDecoded`.
