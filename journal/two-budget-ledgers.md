# Reconciling the site's ledger with the exchange's

## Problem

A site charges its own ledger before it draws noise, and the exchange's before an artifact is used.
Either can be rolled back. A site restored from an old disk can train again under a budget that it
has already spent; an exchange restored from a backup forgets charges.

## Options

| Question | Option | Outcome |
|---|---|---|
| When is the exchange charged? | For every artifact, at start | A generator that is never used would consume the exchange's cap. Dropped. |
| | **At first use** | `modelCache` is the only source of a decoded model, and it charges before it returns one. |
| Which total must fit the local cap at first use? | All local charges, after merging the exchange's | One retraining on an old disk would block every unused artifact, including those that fit. Dropped. |
| | **Charges of artifacts that may have been used, plus this one** | Only used artifacts can leak. The merged total still blocks further training. |
| What does a site resend to a restored exchange? | Every local charge | Charges unused artifacts. Dropped. |
| | **Its receipts**: the charges that the exchange once confirmed | Written before first use; compared every 30 s. |

These were settled by reasoning; `TestHospitalCommands` restores an old site disk, retrains past the
cap, and sees the new generator refused.

A cached schema is never replaced, because its `patient_id` and row bound define the privacy unit,
and patient privacy does not trust the exchange.

## Not covered

A site disk and the exchange rolled back together hide a charge from both. `cirrus site configure
--mirror` keeps the site's ledger on a second disk for that case.
