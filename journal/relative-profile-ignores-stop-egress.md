# A Go client with a relative profile path ignores `stop-egress` after `os.Chdir`

**Found by** an independent tester (a model). Not fixed.

**Symptom.** A Go program called `client.Open("site-1")` and then changed its working directory. `site stop-egress` exited with 0, and
the program kept reading from the exchange with the site's key. With an absolute path it got `forbidden`. Python resolves the path.

**Cause.** `pki.Identity.Directory` keeps the relative path. `startConnectionGuard` takes the missing lock file for a read-only
profile, and `LoadMode` takes the missing mode file for `active`.

**Possible fix.** Make the path absolute in `pki.LoadIdentity`, and refuse to connect if the directory is missing.

**Test.** `TestClientObeysStoppedEgressAfterAChangeOfDirectory`.
