# Behind a proxy that terminates TLS, Delta Sharing lists plaintext URLs

**Found by** an independent tester (a model).

**Symptom.** nginx served HTTPS, and passed `Host` and `X-Forwarded-Proto` to a gateway on loopback. The listing held signed
`http://` URLs of the HTTPS port, and `load_as_pandas` raised `FileNotFoundError` in three reads of three. It succeeded through
nginx without TLS, and with the gateway's own TLS. The URLs of `pool urls --gateway` worked through both proxies.

**Cause.** `queryTable` takes the scheme from its own connection, and `pool serve` has no flag for a public URL.

**Fix.** URLs use `https` if `X-Forwarded-Proto` names it. The header cannot select `http`, and affects only its own response.

**Test.** `TestListingBehindATLSProxyHasNoPlaintextURL`.
