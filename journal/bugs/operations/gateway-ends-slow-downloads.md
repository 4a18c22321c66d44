# The gateway ends every file download after two minutes

**Found by** an independent tester (a model).

**Symptom.** DuckDB read 16 files of 20,000 scans from a TLS gateway, with 16 threads on a link of 10 Mbit/s. The query failed in
two runs of two, after 217 and 221 s, and the gateway logged nothing. It succeeded in 216 s with two threads, and with 16 through
a buffering nginx. At 800 kbit/s, `curl` received 13.7 MB of one file's 16.0 MB.

**Cause.** `rpc.Serve` sets a `WriteTimeout` of two minutes from the request's start. Listings extend it at each write, but
`serveFile` does not.

**Fix.** Files and listings share `deadlineWriter`, which extends the deadline at each write.

**Test.** `TestGatewayFinishesASlowDownloadThatMakesProgress`.
