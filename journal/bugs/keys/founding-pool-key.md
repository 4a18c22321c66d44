# A new alliance gave every storage node the pool's signing key

Listed among the known bugs of 0.5.0, from the project's own notes.

**Symptom.** Until the operator rotated and retired the founding keys, the thief of any storage node could sign versions
and audit exports.

**Cause.** One file, `exchange.key`, was both the signing key and the ticket key, which storage nodes need.

**Fix.** `alliance init` gives the operator and the coordinators `pool.key`, and storage nodes only `ticket.key`, an HMAC of
it. Storage nodes relay the coordinators' checkpoints from the start, as they did after a retirement. The founding key now
signs under every pool ID, so that a node can verify what it relays after a restore. Founding with a finished rotation was
rejected by argument: the ledger would start behind every profile's key history, and the first generation would be 2.

An earlier alliance keeps `exchange.key` until `rotate-keys` and `retire-keys`. Deleting the file in an upgrade would
protect nothing, because the key was on those disks and members still trust it.

**Cost.** In a new alliance, `get-checkpoint` and `find-entry` may answer with `prefix`, which programs of 0.4.0 do not
read. If every coordinator fails, the last 20 ms of versions that nobody has opened wait for one.

**Test.** `TestStorageNodeOfANewAllianceHoldsNoSigningKey`.
