# A request handler's panic left no trace in the log

**Found by** a model, while it investigated a request that failed with `EOF`.

**Cause.** `net/http` writes panics and TLS handshake errors to one logger. It is at the debug level, because any client
can cause a handshake error.

**Fix.** The server recovers the panic itself, logs it with its stack at the error level, and aborts the response as before.

**Test.** `TestOnlyAHandlerPanicIsLoggedAsAnError`.
