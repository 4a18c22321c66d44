# The Delta Sharing profile of a TLS gateway named an IP address

An independent tester of the clients (a model) ran `pool serve --listen HOST:PORT` with a certificate for that host. `gateway.share`
named the resolved address, so verification failed. With `--listen :7491` it named `[::]`.

**Cause.** `Config.Listen` built the URL from the bound address. The dashboard printed the same URL.

**Fix.** The URL keeps the host of `--listen`. For a wildcard address it takes the certificate's first name or address that
is neither a wildcard nor loopback, and otherwise `localhost`.

**Cost.** None.

**Tests.** `TestURLKeepsTheHostOfTheAddress`, `TestWildcardAddressTakesAHostOfTheCertificate`.
