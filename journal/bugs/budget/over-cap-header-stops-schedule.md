# A lost header of a generator over the cap stops the schedule, and `site status` exits with 0

**Found by** an independent tester (a model).

**Symptom.** A site's newest generator was over the exchange's cap and never used, so the schedule published from the earlier one. After
its header was deleted or corrupted, a restarted `site run --publish` published nothing. `site status` warned about the header, but exited
with 0 and said "schedules use" the earlier generator. With a deleted header, 0.5.0 and the code before the fix for deleted headers kept
publishing. With a corrupt one, that code's `site status` exited with 1.

**Cause.** `loadModel` fails on the header before it checks the caps, so `maintainArtifacts` sees `not_found` instead of `over_budget`, and
activates no earlier generator. `checkTable` applies the caps first, and loads only the earlier one. By the code, the same holds for a reference.

**Fix.** An artifact that fails to load counts as `over_budget` if it has no receipt and the rule of `site status` puts it over a cap.
It never replaced the earlier one. This covers references and missing models too. Under the caps, an unreadable header still replaces the earlier ones.

**Cost.** The check uses the account of the last reconciliation, so it sends no request, but can lag a change of the exchange's cap by 30 s.

**Test.** `TestScheduleContinuesWithoutTheHeaderOfAGeneratorOverTheCap`, `TestUnreadableReferenceIsOverBudgetOnlyIfACapPreventsItsFirstUse`.
