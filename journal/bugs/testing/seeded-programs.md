# The suite depended on the luck of about 100 generators

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** One of six loaded runs passed. Two tests tolerated an honest rejection, and the others failed on one.

**Cause.** The programs draw their privacy noise and their patient split from the operating system, and must have no option for a seed.

**Fix.** `test/seededbuild` builds the programs of the end-to-end and Python tests through an overlay. Each release's noise is keyed by its name, scale and values,
because releases run in parallel. The split is keyed by the name of the site's directory. The two tolerances are gone, the course example also requires a best
AUC over 0.6, and `TestNodeThatIsCutOffHidesNoRecall` repeats a slow call instead of skipping its assertion.

**Rejected.** Seeding all of `crypto/rand`: sites would share keys, and the order of the draws would still vary.

**Left.** A batch's panel stays random, and so do its rows [unless the test chooses its ID](chance-rejection-of-a-named-release.md), so a generator at a threshold can still pass only sometimes. Any change
to a fit draws all noise anew. If a test then meets an honest rejection, that is a bug of the screen, which now repeats.

**Test.** `TestOnlyTheProgramsOfTheTestsHaveSeededNoise`.
