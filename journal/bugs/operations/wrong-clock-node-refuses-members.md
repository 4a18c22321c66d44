# One node with a wrong clock fails publishes and pulls

**Found by** an independent tester (a model).

**Symptom.** One storage node of five restarted with a clock two days behind, in a new alliance. 4 of 28 publishes and 8 of 8
pulls failed with `forbidden`, while `alliance status` showed reading and publishing as `ok`. With a follower's clock behind,
three of seven running sites kept calling it after a failover. The clock must be before the start of the member's certificate.

**Cause.** `classifyTransportError` turned one server's TLS alert into a final `forbidden`. `runWithFailover` tried no other
node, and `retryAtLeader` kept that coordinator as the presumed leader.

**Fix.** The alert "expired certificate", which also means "not valid yet", is `unavailable` if the certificate is valid by the
member's own clock. Other alerts, and a certificate that has expired by both clocks, are still final. New certificates are also
[backdated further](future-dated-certificates.md).

**Cost.** If a certificate has expired and the member's own clock is too far behind to show it, a call fails only at its
timeout, with a message that names the clocks.

**Tests.** `TestCallFailsOverFromANodeWithAWrongClock`, `TestExpiredCertificateGetsAFinalRefusal`.
