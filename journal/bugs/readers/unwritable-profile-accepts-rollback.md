# A client with an unwritable profile accepts a rollback

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** With a read-only profile or a full disk, two runs accepted two root hashes for one version.

**Cause.** `saveState` ignored a failed write, because jobs often mount their profile read-only, and then returned the version.

**Fix.** Such a version is saved in a fallback file under `$XDG_STATE_HOME`, named by member and pool. If that fails too, so does
the call. Versions that are already saved stay readable. Each new version is compared with both files, also by a process that can
write the profile: taking only the newer file would accept a fork that another user had saved in the profile.

**Rejected.** The temporary directory as a last resort: a reboot or a new container empties it, so the client would forget in silence.

**Cost.** A job with neither a writable profile nor a writable home directory must set `XDG_STATE_HOME`. A reader whose only disk is
full opens no new version. Once a fallback file exists, a process needs one more consistency proof.

**Tests.** `TestClientWithAnUnwritableProfileRefusesARollback`, `TestFallbackStateRefusesAForkThatTheProfileHolds`,
`TestVersionThatCannotBeSavedIsRefused`.
