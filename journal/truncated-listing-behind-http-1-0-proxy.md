# Behind an HTTP/1.0 proxy, a truncated Delta Sharing listing can look complete

**Found by** an independent tester (a model). Not fixed.

**Symptom.** The gateway was killed during listings behind nginx 1.22, which uses HTTP/1.0 by default. In 3 of 2,058 truncated
listings, `delta-sharing` returned the first files as the whole table, without an error. With `proxy_http_version 1.1`, all 2,067
failed. The trials used a view of drawn rows with a million files, in place of a large pool.

**Cause.** An HTTP/1.0 response without a length ends when its connection closes, so the proxy cannot see an abort. The client
notices only a partial line, and misses a cut at a line's end.

**Possible fix.** Refuse an HTTP/1.0 listing with a message that names the proxy's setting, or send its length.

**Test.** `test_truncation_of_an_http_1_0_listing_is_detectable`.
