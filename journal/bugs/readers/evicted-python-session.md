# Python reads failed with more than 16 versions in use

An independent tester of the clients (a model) read from 24 threads, each with its own `open_version`, after the storage nodes
were replaced. Eight failed with "connection refused" at a removed node.

**Cause.** The bridge keeps 16 clients, and closed an evicted one at once. Its calls continued, but a closed client follows
neither new addresses nor a key rotation.

**Fix.** The cache and each request hold a reference, and the last one closes the client. A request uses one client throughout.

**Cost.** More than 16 clients are open while more than 16 requests run.

**Test.** `TestEvictedClientIsClosedAfterItsLastCall`.
