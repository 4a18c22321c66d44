# `site publish` shows the exchange when a refresh ends

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** While a site ran `site publish` repeatedly, the exchange saw a refresh's charge 0.3 to 1.8 s after the fit's end,
which depends on the true row count.

**Cause.** Only the background activation waited for the next full minute. A request took the newest artifact, and charged it at once.

**Fix.** Until that minute, a request takes the earlier artifact, and one that names the new artifact waits. `site train` ends a refresh at
the full minute too, unless `--announce-at` is set.

**Rejected.**

- Making every request wait: the gap in a stream of publishes starts at the fit's end.
- Changing only the agent: `site train && site publish` would silently publish the earlier generator, and the request's time would still show the fit's end.
- Storing the artifact at the full minute: a kill during the wait would lose a paid fit.

**Cost.** A refresh takes up to a minute longer. A closed revision's first fit does not wait, because requests keep the earlier generator until the revision opens.

**A regression.** At first no revision's first fit waited. A tester (a model) found that on an open revision, `site train && site publish` then published from the
earlier revision's generator. `site run` now caches which revisions are open, in empty files under `schemas/` (`TestFirstFitOnARevisionWaitsOnlyIfThatIsOpen`).

**Also.** A check that takes the exit of `site train` for the fit's end now finds that the exchange knows it. It must use the header's modification time.

**Tests.** `TestRequestUsesNoReplacementBeforeTheNextFullMinute`, `TestRefreshEndsAtTheNextFullMinute`.
