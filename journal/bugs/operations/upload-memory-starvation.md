# Six sites' slow uploads kept every honest scan batch out

**Found by** the independent check of 0.5.0 (a model), in the ledger area.

**How it showed.** Six sites opened nine uploads at each node and sent them at the minimum rate. No node admitted a default
batch of scans until they closed them.

**Cause.** A site's first upload may take half of the free memory, so each colluder halved what was left.

**Fix.** A site's only upload is always admitted while fewer than 16 sites hold memory.

We first designed a preemption of the largest holder's slow upload. It fails for the largest batches: colluders who hold one
each are no larger than the honest site. Reserving only the body until it has arrived does not help raw scans.

**Cost.** The worst case of a node's upload memory rises from 512 MiB to 1.5 GiB, with batches of 100,000 scans. Sixteen or
more colluders can still fill it.

**Test.** `TestColludersCannotTakeAllUploadMemory`.
