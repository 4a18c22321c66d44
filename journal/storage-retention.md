# What a storage node keeps, and the space that it holds back

## Rejected batches stay

P2 says that an acknowledged batch survives, and the acknowledgement precedes the verdict. Any expiry would weaken it, and
auditors read rejected batches as evidence. We also considered an operator's purge, as a layout without shards. It would need a
reference count, because the ledger makes only the uploaded content unique, and not the file that it decodes to. The growth is
already bounded: rejected batches count toward the quota, and a site that keeps failing gets one batch in 512 s, or 169 a day.

## Records of aborted writes expire

A node deletes a shard only after the ledger has recorded that its attempt can never be committed. Those records were never deleted.
They can go once the ledger refuses all old attempts by a rule, which needs each attempt's age.

| Age from | Verdict |
|---|---|
| The writer's catalog revision | A catalog that cannot advance, because tiles are lost, could then never restore those tiles. |
| A generation in the directory | Every site would fetch a new directory for each generation. |
| **A start time in the attempt ID** | Chosen. The records are then sorted by age, and no format changes. |

Safety needs no clock: the minimum only rises, and a record is deleted only below it, whatever the ID's bytes mean. Clocks affect
availability, so the minimum rises only if the node's and the leader's agree within a week, and a refusal tells the node the minimum.
Our first rule accepted any start time in the past. One wholly random ID in 150 is, and a seeded workload raised the minimum at once.

## The metadata reserve

Shards leave 32 MiB free, but any other file can take that. The archive then stops, and since acknowledgements need a majority of
archives, so would `add-node`. A node now preallocates eight files of 8 MiB, and deletes them one by one while under 20 MiB is free.

- One file, truncated in steps, would have a length, so every copy of the directory would read it. ext4 cannot punch holes beyond
  the end of a file, so a file of length zero can only be released whole.
- A release on `ENOSPC` needs a hook in the archive and in Pebble. The disk check runs every 500 ms, and both retry anyway.
- With a fixed 64 MiB, two scenarios with disks of about 300 MiB never became healthy. Taking it out of the 256 MiB that stay free of
  new files left too little for the larger shards of a replacement with two exhausted nodes. It is now at most 1/32 of the disk.
- A process that keeps filling the disk takes the reserve too, under either design. Only a separate file system prevents that.

## Uploads are spooled under pressure

Sixteen slow senders could hold all upload memory, although a tenth of the sites may lie. The exemption that protected the first
sixteen sites also tripled the worst case, to 1.5 GiB. Now a site's only upload goes to an unlinked file, and takes memory from a
separate 256 MiB once it is complete. The worst case is 768 MiB, and 128 KiB for each spooling site.

Spooling every refused upload would add disk writes to a real overload, and remove the refusals that make sites back off. It therefore
applies only while complete uploads hold under 128 MiB.
