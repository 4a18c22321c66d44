# Bugs: budget

| Entry | Subject |
|---|---|
| [stop-egress-false-success](stop-egress-false-success.md) | `site stop-egress` reported success while the site published |
| [stop-egress-full-disk](stop-egress-full-disk.md) | `site stop-egress` did not stop a site whose disk was full |
| [stop-egress-hung-mirror](stop-egress-hung-mirror.md) | `site stop-egress` hung while the mirror's disk did not answer |
| [stop-egress-running-publish](stop-egress-running-publish.md) | A running `site publish` ignored `site stop-egress` |
| [unpaid-input-checks](unpaid-input-checks.md) | Refusals at a higher epsilon were not paid for |
| [budget-says-not-left](budget-says-not-left.md) | `site budget` said that published artifacts had not left the site |
| [concurrent-configure-raises-cap](concurrent-configure-raises-cap.md) | Concurrent `site configure` commands lost a confirmed limit |
| [corrupt-receipts-bypass-cap](corrupt-receipts-bypass-cap.md) | Corrupt receipts let a generator above the cap be used |
| [invented-charges](invented-charges.md) | An exchange could exhaust a site's local cap with invented charges |
| [own-mirror-refused](own-mirror-refused.md) | A site in a new directory could not use its own mirror |
| [retrained-generator-ignored](retrained-generator-ignored.md) | A retrained generator was ignored after a restore of the budget ledger |
| [shared-mirror-race](shared-mirror-race.md) | Two copies of a site that shared a mirror both fitted beyond the cap |
| [site-budget-rollback](site-budget-rollback.md) | Two limits of the budget that no code removes |
| [symlinked-mirror-goes-stale](symlinked-mirror-goes-stale.md) | A mirror behind a symbolic link never reached the second disk |
| [refusal-after-unknown-outcome](refusal-after-unknown-outcome.md) | A publish was reported as refused, although it was registered before or afterwards |
| [removed-site-repeat](removed-site-repeat.md) | A removed site's repeat of an accepted release was refused |
| [concurrent-first-trainings](concurrent-first-trainings.md) | Two overlapping first runs of `site train` each paid for a reference |
| [corrupt-reference-unnoticed](corrupt-reference-unnoticed.md) | A corrupt reference stopped scoring unnoticed |
| [status-over-quota](status-over-quota.md) | `site status` exited 0 at a site that had used its quota |
| [status-ready-but-cannot-publish](status-ready-but-cannot-publish.md) | `site status` exited 0 at a site that could not publish |
| [non-member-charges](non-member-charges.md) | Non-members could charge for a table after any restore |
| [restart-without-mirror](restart-without-mirror.md) | A site that restarted without its mirror neither published nor scored |
| [failed-configure-raised-cap](failed-configure-raised-cap.md) | A failed `site configure` raised the local cap |
| [mirror-outage-stopped-schedule](mirror-outage-stopped-schedule.md) | With the mirror unreachable, an unused generator stopped scheduled publishing |
| [stop-egress-send-buffer](stop-egress-send-buffer.md) | A batch kept leaving the site after `site stop-egress` had succeeded |
| [stop-egress-pool-commands](stop-egress-pool-commands.md) | `pool` commands and clients with a site's profile ignored `site stop-egress` |
| [corrupt-header-stops-site](corrupt-header-stops-site.md) | One corrupt artifact header stopped a site |
| [hung-mirror-blocked-site](hung-mirror-blocked-site.md) | A mirror that did not answer blocked the site |
| [mirror-stall-discarded-fit](mirror-stall-discarded-fit.md) | A mirror that failed at the end of a fit lost the fit and its epsilon |
| [mirror-outage-hides-saved-fit](mirror-outage-hides-saved-fit.md) | `site train` failed without saying that it saved the fit |
| [full-mirror-discards-fit](full-mirror-discards-fit.md) | A mirror that fills or turns read-only during a fit lost the fit and its epsilon |
| [restore-stops-site-without-mirror](restore-stops-site-without-mirror.md) | After a restore of the exchange, a site without its mirror could not publish |
| [relative-profile-ignores-stop-egress](relative-profile-ignores-stop-egress.md) | A Go client with a relative profile path ignores `stop-egress` after `os.Chdir` |
| [over-cap-header-stops-schedule](over-cap-header-stops-schedule.md) | A lost header of a generator over the cap stops the schedule, and `site status` exits with 0 |
| [root-status-locks-budget-ledger](root-status-locks-budget-ledger.md) | Root's `site status` makes the budget ledger unreadable to the site's user |
| [root-creates-budget-files](root-creates-budget-files.md) | A file that root creates for a site is unreadable to the site's user |
| [input-beside-a-linked-directory](input-beside-a-linked-directory.md) | `site train` reads another directory if `--input` has `..` after a link |
| [second-withdrawal-unreported](second-withdrawal-unreported.md) | An unreadable withdrawal after a blank one is not reported |
| [unreadable-year-spends-budget](unreadable-year-spends-budget.md) | An unreadable subdirectory no longer stops `site train` |
| [unsearchable-parent](unsearchable-parent.md) | `site train` omits directories whose parent lacks search permission |
