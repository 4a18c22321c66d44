# A Go client with a relative profile path ignores `stop-egress` after `os.Chdir`

**Found by** an independent tester (a model).

**Symptom.** A Go program called `client.Open("site-1")` and then changed its working directory. `site stop-egress` exited with 0, and
the program kept reading from the exchange with the site's key. With an absolute path it got `forbidden`. Python resolves the path.

**Cause.** `pki.Identity.Directory` keeps the relative path. `startConnectionGuard` takes the missing lock file for a read-only
profile, and `LoadMode` takes the missing mode file for `active`.

**Fix.** `client.Open` makes the path absolute; no command changes its working directory. A guard also refuses to connect, and closes
its connections, while the directory is missing.

**Rejected.** `filepath.Abs` uses `$PWD`, so `../site` would name another directory below a symbolic link.

**Cost.** A client whose site directory was moved or deleted stops reading.

**Test.** `TestClientObeysStoppedEgressAfterAChangeOfDirectory`, `TestSiteDialerRefusesAMissingDirectory`,
`TestAbsolutePathIgnoresALinkToTheWorkingDirectory`.
