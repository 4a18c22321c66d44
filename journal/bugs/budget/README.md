# Bugs by root cause: a site's budget and egress

## Stopping egress depended on something that can fail

`stop-egress` needed a disk, a mirror or a running loop, or covered only some connections.

| Entry | Subject |
|---|---|
| [stop-egress-false-success](stop-egress-false-success.md) | `site stop-egress` reported success while the site published |
| [stop-egress-full-disk](stop-egress-full-disk.md) | `site stop-egress` did not stop a site whose disk was full |
| [stop-egress-hung-mirror](stop-egress-hung-mirror.md) | `site stop-egress` hung while the mirror's disk did not answer |
| [stop-egress-running-publish](stop-egress-running-publish.md) | A running `site publish` ignored `site stop-egress` |
| [stop-egress-send-buffer](stop-egress-send-buffer.md) | A batch kept leaving the site after `site stop-egress` had succeeded |
| [stop-egress-pool-commands](stop-egress-pool-commands.md) | `pool` commands and clients with a site's profile ignored `site stop-egress` |
| [stalled-disk-blocks-stop-egress](stalled-disk-blocks-stop-egress.md) | On a stalled disk, `stop-egress` hung and the site kept sending |

## The mirror is a second disk

It can hang, fill, be shared or be absent, and each state needed its own answer.

| Entry | Subject |
|---|---|
| [own-mirror-refused](own-mirror-refused.md) | A site in a new directory could not use its own mirror |
| [shared-mirror-race](shared-mirror-race.md) | Two copies of a site that shared a mirror both fitted beyond the cap |
| [restart-without-mirror](restart-without-mirror.md) | A site that restarted without its mirror neither published nor scored |
| [mirror-outage-stopped-schedule](mirror-outage-stopped-schedule.md) | With the mirror unreachable, an unused generator stopped scheduled publishing |
| [hung-mirror-blocked-site](hung-mirror-blocked-site.md) | A mirror that did not answer blocked the site |
| [mirror-stall-discarded-fit](mirror-stall-discarded-fit.md) | A mirror that failed at the end of a fit lost the fit and its epsilon |
| [mirror-outage-hides-saved-fit](mirror-outage-hides-saved-fit.md) | `site train` failed without saying that it saved the fit |
| [full-mirror-discards-fit](full-mirror-discards-fit.md) | A mirror that fills or turns read-only during a fit lost the fit and its epsilon |
| [restore-stops-site-without-mirror](restore-stops-site-without-mirror.md) | After a restore of the exchange, a site without its mirror could not publish |

## Two copies of the budget disagreed

A restore, a concurrent command or a corrupt file let charges or the cap differ between the site, its backup and the exchange.

| Entry | Subject |
|---|---|
| [unpaid-input-checks](unpaid-input-checks.md) | Refusals at a higher epsilon were not paid for |
| [budget-says-not-left](budget-says-not-left.md) | `site budget` said that published artifacts had not left the site |
| [concurrent-configure-raises-cap](concurrent-configure-raises-cap.md) | Concurrent `site configure` commands lost a confirmed limit |
| [corrupt-receipts-bypass-cap](corrupt-receipts-bypass-cap.md) | Corrupt receipts let a generator above the cap be used |
| [invented-charges](invented-charges.md) | An exchange could exhaust a site's local cap with invented charges |
| [retrained-generator-ignored](retrained-generator-ignored.md) | A retrained generator was ignored after a restore of the budget ledger |
| [site-budget-rollback](site-budget-rollback.md) | Two limits of the budget that no code removes |
| [concurrent-first-trainings](concurrent-first-trainings.md) | Two overlapping first runs of `site train` each paid for a reference |
| [non-member-charges](non-member-charges.md) | Non-members could charge for a table after any restore |
| [failed-configure-raised-cap](failed-configure-raised-cap.md) | A failed `site configure` raised the local cap |
| [corrupt-header-stops-site](corrupt-header-stops-site.md) | One corrupt artifact header stopped a site |
| [over-cap-header-stops-schedule](over-cap-header-stops-schedule.md) | A lost header of a generator over the cap stops the schedule, and `site status` exits with 0 |
| [unlabeled-exchange-cap](unlabeled-exchange-cap.md) | The exchange's cap was shown as the site's |
| [backup-during-fit-double-charge](backup-during-fit-double-charge.md) | A backup taken during a fit made the restored site charge it twice |
| [restore-raises-cap](restore-raises-cap.md) | A restore raised the local cap, even with a mirror |
| [deleted-header-revives-generator](deleted-header-revives-generator.md) | Deleting a `.header` made a replaced generator publish again |
| [mirror-charges-fit-that-never-ran](mirror-charges-fit-that-never-ran.md) | With a mirror, a full disk charged a fit that never started |
| [old-agent-causes-double-charge](old-agent-causes-double-charge.md) | An agent of 0.6.0 made one generator cost twice |
| [receipts-from-a-backup](receipts-from-a-backup.md) | A restored site with a mirror exceeded the exchange's cap |
| [stalled-mirror-stops-site](stalled-mirror-stops-site.md) | A mirror whose writes stalled blocked the whole site |

## Something exact was visible outside the fit

A time, a log line or a report depended on records, without noise.

| Entry | Subject |
|---|---|
| [fit-end-visible](fit-end-visible.md) | The exchange saw the second at which a retraining ended |
| [reports-readable-by-agent](reports-readable-by-agent.md) | The networked process could read exact statistics |
| [parquet-padding-logs-row-count](parquet-padding-logs-row-count.md) | `site train` logged the exact row count of a Parquet file |
| [train-logs-array-and-sheet-names](train-logs-array-and-sheet-names.md) | `site train` logs array and sheet names that are patient IDs |
| [announce-at-skipped-midnight](announce-at-skipped-midnight.md) | A skipped midnight announced a generator at once |

## A paid fit was lost, or could not be used

| Entry | Subject |
|---|---|
| [full-disk-burns-budget](full-disk-burns-budget.md) | On a nearly full disk, each fit paid and stored nothing |
| [invalid-refresh-stops-site](invalid-refresh-stops-site.md) | A generator that drew no valid batch replaced a working one |
| [unannounced-generator-reported-missing](unannounced-generator-reported-missing.md) | With `--announce-at`, `site publish` advised another fit |
| [publish-reveals-fit-end](publish-reveals-fit-end.md) | `site publish` shows the exchange when a refresh ends |
