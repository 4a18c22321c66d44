# Behind an HTTP/1.0 proxy, Delta Sharing needs a writable TMPDIR

**Found by** an independent tester (a model). The
[fix of truncated listings](truncated-listing-behind-http-1-0-proxy.md) introduced it.

**Symptom.** With a read-only `TMPDIR` and nginx's default settings, the calls for shares, version, metadata and files all got
status 500. They succeeded before that fix.

**Cause.** `serveWithLength` creates its temporary file for every response, however short.

**Fix.** The first MiB stays in memory, and only the rest needs the file.

**Test.** `TestShortHTTP10ResponseNeedsNoTemporaryDirectory`.
