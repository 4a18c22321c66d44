# `site check` gives a likely refusal of shared images a chance of 0%

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Of 6,000 patients, 1,050 named one image. `site check` failed, but its only warning said "Chance that training is refused
for this: 0.0%". `site train` refused in 19 of 40 runs, and in none of 40 with distinct images. 0.5.0 has no such limit.

**Cause.** `newSharedImageLimit` is listed only if its score is positive, that is, above a chance of 50%. The finding of
`listLocalFindings` always has a chance of zero.

**Fix.** The limit is listed from a chance of 1%.

**Test.** `TestSharedImagesAtTheLimitHaveARefusalChance`.
