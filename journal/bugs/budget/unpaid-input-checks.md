# Refusals at a higher epsilon were not paid for

**Found by** the analysis in [the input check's entry](../../input-gate.md), which left it open.

**Symptom.** Refusals at epsilon 3, then a fit at 0.5, revealed more than the 0.5 in the ledger.

**Cause.** A fit pays for any number of draws that are at least as noisy as its own. The check kept no state, so the fit
knew nothing of the others.

**Fix.** `site train` writes a file to `unpaid-checks/` before each draw. The next fit, of any table, reads them and
removes them once it is stored. A draw with the scale S is (1/S)-differentially private, so at the fit's Rényi order α
each less noisy draw takes 1/(αS) from its rho. If they would take over half, the fit is refused before it reads a
record, and names the epsilon that covers them all.

Refusals that no fit has followed are not charged, but are within the cap: each attempt first checks that the cap covers
its fit, and no later fit runs without paying for it. Restoring a backup forgets the newer files.

**Rejected.** A ledger charge for each attempt: a nightly job with a wrong mapping would use up the cap.

**Cost.** One synced file for each attempt. Nothing else, unless epsilon falls after a refusal.

**Tests.** `TestFitPaysForRefusalsAtAHigherEpsilon`, `TestGatedFitPaysForLessNoisyGates`.
