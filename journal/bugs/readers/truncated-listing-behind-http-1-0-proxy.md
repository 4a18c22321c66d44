# Behind an HTTP/1.0 proxy, a truncated Delta Sharing listing can look complete

**Found by** an independent tester (a model).

**Symptom.** The gateway was killed during listings behind nginx 1.22, which uses HTTP/1.0 by default. In 3 of 2,058 truncated
listings, `delta-sharing` returned the first files as the whole table, without an error. With `proxy_http_version 1.1`, all 2,067
failed. The trials used a view of drawn rows with a million files, in place of a large pool.

**Cause.** An HTTP/1.0 response without a length ends when its connection closes, so the proxy cannot see an abort. The client
notices only a partial line, and misses a cut at a line's end.

**Fix.** For HTTP/1.0, the gateway collects the response and sends its length. A refusal would have
broken every gateway behind a default nginx.

**Cost.** Such a listing starts only once it is complete, which must be within the proxy's read timeout.

**Test.** `TestHTTP10ListingHasALengthOrAnErrorStatus`.
