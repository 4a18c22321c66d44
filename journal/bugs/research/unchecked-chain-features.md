# The chain's sensitivity assumed finite features

**Found by** the privacy review of the chain (a model), by reading. No input is known that gives a feature that is not finite.

**Cause and fix.** A NaN would have escaped the integer check of a row's norm. `chainfit.Fit` now panics before its first release unless every feature is
within its bound. The features are functions of released values, so the panic reveals nothing.

**Test.** `TestFitRefusesAFeatureThatIsNotFinite`.
