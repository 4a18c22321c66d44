# Saving a version before it is served

**Problem.** A gateway saved and compared versions once a second, so after a rollback of the whole exchange it could serve two
different versions with one number. A synchronous save [had been undone](bugs/readers/gateway-forgets-versions.md), because
ordinary faults then blocked pinned reads, and the safe default was thought impossible.

It is not: each of those failures came from saving or comparing more than the promise needs.

| Earlier failure | Cause | Now |
|---|---|---|
| A pinned version needed a node with another process's newer one | Every open compared | Only a version above the last committed one is compared |
| A stalled disk hung pinned reads | The check for recalls saved the latest version | Only a version that is returned is saved |
| `SaveState` hung with nothing to save | It created a lock file | It locks the directory, and only to write |
| A version was lost after a stall | It was returned unsaved | The call fails after 15 s |
| A suspended process delayed the others repeatedly | Each retry waited for the lock | All retries share one wait of 1 s, and then write without it |

**Cost.** One synced write for each new version, which concurrent callers share. On a stalled disk, new versions fail and known
ones are served. A new version below another process's needs a node with that one, as a newly opened client always did. The load
generator's readers first opted out with `WithDeferredSave`. Each now has its own copy of the profile, and the option is deleted.

**Also found.** Two concurrent calls were each verified against the same older tree, so they could accept two branches. The second
now proves itself against the first.

**What remains.** A read-only or full profile [uses a second file](bugs/readers/unwritable-profile-accepts-rollback.md). A process that is suspended for over a second between its last
read and its rename can lower the saved version; a lock without a timeout would instead let it stop every reader of the profile.
