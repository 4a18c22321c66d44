# Bugs by root cause: files and paths

## Who owns a file

A command that root or another user ran left files that the service could not use.

| Entry | Subject |
|---|---|
| [root-creates-gateway-token](root-creates-gateway-token.md) | After root's `pool urls`, the profile's owner cannot start the gateway |
| [root-status-locks-budget-ledger](root-status-locks-budget-ledger.md) | Root's `site status` makes the budget ledger unreadable to the site's user |
| [root-creates-budget-files](root-creates-budget-files.md) | A file that root creates for a site is unreadable to the site's user |
| [shared-profile-permissions](shared-profile-permissions.md) | One user's files locked other users out of a site's profile |
| [root-command-locks-profile](root-command-locks-profile.md) | After a change of coordinators, root's command keeps `site run` from starting |
| [root-restore-locks-ledger](root-restore-locks-ledger.md) | After root's `restore` on an empty disk, the coordinator cannot start |
| [refused-restore-changes-file-owners](refused-restore-changes-file-owners.md) | A refused restore gives root's unrelated files to another user |
| [root-restore-replaces-the-data-group](root-restore-replaces-the-data-group.md) | Root's restore replaces the group of an existing data directory |
| [root-restore-locks-a-group-volume](root-restore-locks-a-group-volume.md) | Root's restore onto a group-writable volume locks the coordinator out |
| [unreadable-backup-fails-check](unreadable-backup-fails-check.md) | An unreadable backup fails `site check` |
| [root-restore-cannot-find-the-service-user](root-restore-cannot-find-the-service-user.md) | Root's restore locks out a coordinator whose user owns neither its profile nor its volume |

## A path was resolved as text

`..`, links and the working directory were joined as strings, so a program read or replaced another file than the system would.

| Entry | Subject |
|---|---|
| [pull-beside-a-linked-directory](pull-beside-a-linked-directory.md) | `pool pull` writes into another directory if `--output` has `..` after a link |
| [directories-beside-a-link](directories-beside-a-link.md) | `cluster`, `audit` and the Go client use another directory for `..` after a link |
| [input-beside-a-linked-working-directory](input-beside-a-linked-working-directory.md) | In a linked working directory, `--input ../export` is refused and a Delta table is not |
| [join-beside-a-linked-mapping](join-beside-a-linked-mapping.md) | A join reads another directory if the mapping's path has a link |
| [link-target-read-as-pattern](link-target-read-as-pattern.md) | The target of a link in `--input` is read as a pattern |
| [partition-of-a-linked-working-directory](partition-of-a-linked-working-directory.md) | A linked working directory hides its Hive partitions |
| [images-beside-a-linked-manifest](images-beside-a-linked-manifest.md) | A manifest behind a link reads its images from another directory |
| [symlinked-mirror-goes-stale](symlinked-mirror-goes-stale.md) | A mirror behind a symbolic link never reached the second disk |
| [relative-profile-ignores-stop-egress](relative-profile-ignores-stop-egress.md) | A Go client with a relative profile path ignores `stop-egress` after `os.Chdir` |
| [input-beside-a-linked-directory](input-beside-a-linked-directory.md) | `site train` reads another directory if `--input` has `..` after a link |
| [invite-replaces-a-symbolic-link](invite-replaces-a-symbolic-link.md) | `invite --output` replaces a symbolic link |
| [backup-replaces-a-symbolic-link](backup-replaces-a-symbolic-link.md) | A backup replaces a symbolic link instead of its target |
| [tiles-beside-a-linked-directory](tiles-beside-a-linked-directory.md) | A backup's tiles go elsewhere if `--output` has `..` after a linked directory |
