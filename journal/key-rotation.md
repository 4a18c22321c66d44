# Rotating the authority and the pool key

## Problem

The only remedy for a stolen node, or an expiring authority, was a new alliance with new budgets and citations. Every
storage node held the pool's signing key, so any one of them could forge versions and audit exports.

## Options

These were weighed by argument. Only those in bold were built.

| Question | Option | Outcome |
|---|---|---|
| How does a member learn the new keys? | The operator copies files to every host | Sixty hospitals must act, and an offline one is locked out. |
| | Cross-sign the new authority | The existing authorities have a path length of zero. |
| | **A hash chain of signed changes, which any server hands to anyone after a failed handshake** | Offline members, invitations and lagging servers all take one path. |
| Who signs a change? | The previous authority | Every coordinator holds that key, so its thief could lock the operator out. The first change has no alternative. |
| | **A rotation key that only the operator holds** | Losing every current copy of that profile ends rotations. |
| How does a member get its new certificate? | Renew with the old one | A thief of the old authority's key renews as anyone, and survives the rotation. |
| | **Prove the key with which it joined** | The ledger has had that digest since 0.1.0. It also works after the retirement, so the old authority needs no exception. |
| The ledger knows no key of a storage node. | The operator records them at the rotation | An offline node has none. |
| | **The leader connects to the node's address** | Needed once; the node's confirmation then records its key. |
| How do coordinators get the private keys? | From each other | An anonymous path would lead to the secrets. |
| | **The operator sends them to all, before the introduction** | A dead coordinator must be removed first. None needs a leader for its own certificate. |
| How does a storage node answer without the key? | Coordinators sign every version | Each rotation would sign 110 million again. |
| | **It relays the newest signed checkpoint, with a consistency proof** | `get-checkpoint` gains `prefix`. The last 20 ms of versions that nobody opened wait for a coordinator. |
| An export that only a retired key signed? | Accept it with a warning | A script would pass the thief's export. |
| | **Accept it as the prefix of a later one** | A directory of parts needs nothing, because its last hash covers the rest. |

Relaying starts at the first retirement. Taking away a key that the nodes already had would gain nothing, and readers of
0.4.0 need exact checkpoints. A new alliance could start without the key, but then `get-checkpoint` would change for every
client in another language, so that is left to one rotation after founding.

Servers present their previous certificate, and coordinators sign with both keys, until the retirement. So programs of
0.4.0 work meanwhile, and appear as members that have not moved. A retirement closes every connection, which is simpler
and safer than checking each stream.

## Wrong guesses

- A node first kept only checkpoints of the newest key, so as to be ready for the retirement. At the next introduction
  its stored checkpoint thus became unusable, and with the coordinators down a pinned read failed. A warning in the logs
  of a load test showed it. Any trusted key now counts.
- A member confirmed its move with whichever certificate the leader accepted. A leader that was milliseconds behind
  accepted only the previous one, and the retries kept that connection for 3 s. It now insists on the new certificate.
- One key signs under every pool ID, and a note's signature does not cover the key's name. The verifier ignored the first
  line of a checkpoint, which was harmless only while each ID had its own key.
- The stored alliances of `test/compatibility` hold no keys, so their members were rightly refused, and the test registers
  new ones. They could not show that a real ledger of 0.4.0 has the digests; the trial below does.

## Trials

- An alliance was founded, trained and used by the 0.4.0 binary, then upgraded and rotated. The old reader worked until
  the retirement. The new one then pulled identical files, also from a read-only profile, and an old invitation worked.
- Five rotations with forced retirements ran during 40 s of 1,500 lab batches a minute, with 16 sites, 28 readers,
  3 coordinators and 5 storage nodes, on one busy machine of 32 cores. All 1,000 batches were accepted, no read failed,
  and the checker found no violation. The longest time without a new version was 129 ms. `rotate-keys` took 0.15 to 0.22 s,
  and `retire-keys` 0.28 to 0.38 s. A second run also killed the leader and two storage nodes, with the same
  outcome and 182 ms.
