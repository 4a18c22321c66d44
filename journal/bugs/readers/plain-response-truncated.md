# A plain HTTP response lost its end when the connection closed

**Found by** a reviewer (a model), in the release check of 0.7.0. No release has it.

**Symptom.** Python's `urllib` read 3,930 of 49,778 bytes from the gateway. The script that showed it tests recall warnings, and reported
a failed set-up.

**Cause.** The write coalescer was built for TLS: it holds back each write of 16 KiB or more for 1 ms, and TLS's closing alert sends the
rest. Since 52807837, plain listeners used it too. If a caller sent `Connection: close` or HTTP/1.0, and the last write had 16 KiB or more,
`Close` discarded what was pending. That applied to the gateway, the dashboard, `/metrics` and a site's control port. With a
`Content-Length`, which every file has, the caller got an error.

**Fix.** Plain connections do not coalesce. They also no longer skip a caller that has closed only its sending side, which spared
only TLS handshakes. A flush in `Close` was rejected, because `Abort` must not wait for a blocked write.

**Test.** `TestPlainConnectionDeliversEveryByteBeforeItsClose`.
