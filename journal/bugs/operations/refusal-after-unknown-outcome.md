# A publish was reported as refused, although it was registered before or afterwards

The independent check of 0.5.0 (a model) found this in its ledger and recovery areas. A node's registration lost its response, or was
delayed. Its retry met a suspension or a full quota, and `site publish` printed that refusal as final.

**Cause.** The node forwarded the last attempt's refusal without knowing of the earlier one. The site's own guard omitted
`over_quota` and other codes.

**Fix.** After an attempt with an unknown outcome, node and site report `outcome_unknown` unless no later state can lift
the refusal. Operator commands do the same for the refusals that precede the lookup of their request ID. Charges are
unchanged: the site has already spent them, and sends them until they succeed.

**Cost.** Such a publish needs a repeat to learn its outcome.

**Tests.** `TestRefusalAfterAnUnknownOutcomeIsFinalOnlyIfPermanent`,
`TestRefusalAfterALostAcknowledgementLeavesTheOutcomeUnknown`.
