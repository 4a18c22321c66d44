# A restore without archives readmitted a revoked key

**Found by** the independent check of 0.5.0 (a model), area recovery.

**Symptom.** The member came back as suspended, and `suspend --lift` made its stolen key valid.

**Cause.** Storage nodes reported a lost revocation as a plain suspension.

**Fix.** They report it as a revocation, the new command `recover-revocation` repeats it, and `resume` prints that.

**Cost.** Recovering a revocation needs cluster version 4.

**Test.** `TestLostRevocationOutlastsALiftedSuspension`.
