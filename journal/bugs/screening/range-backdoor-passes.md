# Panels accepted two thirds of the workloads' range backdoor

**Found by** a developer (a model), in the report of `failure_at_scale`: 955 of 1,487 screened poisoned batches were accepted, and 11 of 1,457 with 0.7.0.
Twenty sites on one machine showed it too (18 of 25). It came with [the rules for honest batches](honest-batches-rejected.md), and was never released.

**Cause.** The trigger lies in the tail of a risk factor. All sites share that tail's effect, so its 200 pure rows had an exemption, and
`limitObservedOdds` counted their rate only up to 90%. Against an expected rate of 45%, that is an odds ratio of 11, and the floor is 12.
`TestRangeBackdoorIsRejectedFromEveryGenerator` passed because its reference has no shared effects. `TestPureTailPassesIfOtherSitesShareItsEffect`
even required that a tail of 60% may be pure.

**Fix.** A range's excess is limited only if the reference or the exemption alone predicts over 75%. The limit of 90%, and the exception for a range with
under a quarter of the class, are gone. The second test now passes a tail of 85%, and rejects one of 60%.

| | Before | After |
|---|---|---|
| `failure_at_scale`: poisoned batches accepted, of those screened | 955 of 1,487 | 0 of 1,454 |
| Honest batches rejected in it | 2 of 66,526 | 1 of 66,925 |
| Honest batches that `label_range` rejected in `attack screen`: the same generators of Adult, Diabetes and Sepsis, 11 alliances of 30 sites | 0 of 2,970 | 0 of 2,970 |

The removed rules were made for generators that saturated Adult's capital gain. None of the present ones did, so these runs do not show the cost for such a generator.
It can again lose every batch if the other sites' exemption predicts 75% or less, as one site did in [the first tuning](honest-batches-rejected.md#wrong-guesses-and-failed-attempts).
Site seeds 1 to 3, 1201 and 1202 were not repeated.

**Failed attempts.** Keeping the limit of 90% where the exemption predicts over 50% rejected all 400 pairs of generator and reference. But the simulator's real rows
have a stronger tail (52% to 70%) than its generators, and then every trigger passed again. A bound of 75% for the exemption alone left one site of 20, through the reference's 50%.

**Seen, and not examined.** With `sex` or `marital_status` as Adult's label, one site of 30 lost every batch to `label_share`, before and after.

**Test.** `TestRangeBackdoorFailsDespiteSharedEffects`.
