# A storage node took nine times its `--memory-mib`

- **Found by** the study of 0.7.0 at its limits (a model).
- **Symptom.** With 1,800 sites and 5,000 readers, a node with `--memory-mib 512` reached 4.6 GiB. The manual gave no figure.
- **Cause.** Each generator's inspection window took its full 840 kB at every node from its first batch on, which is 1.5 GB for 1,800 sites.
- **Fix.** A window takes memory for the rows that it holds, and returns it when it is full. With 1,600 sites the peak fell from 4.1 to 3.2 GiB (one run each, with other changes).
  The capacity guide states what a node needs.
- **What remains,** in a heap profile of 1.98 GB: cached files, windows and unused buffers 1.27, the sites' verification tables 0.16, an untouched ballast 0.13, compression codes 0.09, and
  connections' buffers 0.1. The collector adds 30%. Windows are not evicted, because a site could then empty its own. They still grow with the sites, to at most five for each site and table.
- **Cost.** One more copy of a window's rows: 1.15 and 1.20 ms for an inspection, against 1.13 and 1.16.
- **Wrong guess.** That connections held most of it.
- **Test.** `TestWindowAllocatesOnlyForItsRows`.
