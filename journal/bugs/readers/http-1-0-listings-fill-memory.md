# Behind an HTTP/1.0 proxy, each concurrent listing takes 60 MiB in the gateway

**Found by** an independent tester (a model).

**Symptom.** Forty readers listed a table of 50,000 files at once, through nginx with its default HTTP/1.0. The gateway took 2.3 to 2.5 GiB,
against 80 MiB with `proxy_http_version 1.1`, and 74 MiB in 0.5.0. That extrapolates to 17 GiB for 300 jobs. The listings were complete.
A view of drawn rows replaced a pool of that size, which takes two days at 30,000 releases a day.

**Cause.** Since [this fix](http-1-0-needs-tmpdir.md), `bufferedResponse` keeps 16 MiB of each response in a `bytes.Buffer`, which grows by
doubling and accepts a write beyond that limit. Nothing bounds the total.

**Fix.** Each response keeps only its first MiB. The forty listings take 241 MiB.

**Test.** `TestConcurrentHTTP10ListingsNeedLittleMemory`.
