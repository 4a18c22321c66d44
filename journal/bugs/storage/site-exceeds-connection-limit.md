# A site exceeded its connection limit while storage nodes were slow

- **Found by** the independent check of 0.7.0 (a model).
- **Symptom.** With 27 storage nodes that answered nothing for 12 s, one site had 290 connections, where the limits allow 170.
- **Cause.** The 40 upload connections were divided among the servers with a finished handshake. While handshakes were slow, each server got eight dials.
  A connection that a canceled call had retired was not counted either.
- **Fix.** One budget counts every connection of the bulk lane, from its dial until it closes. A server without a connection gets one dial, and a second after 250 ms
  if the budget has room. Without room, calls share a suspect connection. A new server's first dial is never refused: the others close what exceeds their share, after its calls.
- **Cost.** A burst of uploads to a server without a connection waits for two handshakes in place of one. Nodes keep their parallel dials, and always replace a suspect
  connection, because their steady calls would never let it close.
- **Not done.** The runner does not compare its descriptor limit with its needs.
- **Tests.** `TestUploadsToStalledServersStartABoundedNumberOfDials`, `TestCanceledUploadsOpenNoConnectionBeyondTheBudget`, `TestFirstServersReturnTheirConnectionsToLaterOnes`.
