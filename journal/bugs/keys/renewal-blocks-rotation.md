# An unredeemed renewal invitation kept a member from following a key rotation

The independent check of 0.5.0 (a model) found this in its operator area. After a cancelled `invite --renew`, the member was refused
a certificate of the next generation.

**Cause.** The new invitation overwrote the only record of the member's key.

**Fix.** An invitation carries over the key that redeemed its predecessor. A record that an earlier release overwrote
stays lost, and that member must redeem a renewal, as the refusal says.

**Cost.** None.

**Test.** `TestUnredeemedRenewalKeepsTheRecordOfTheKey`.
