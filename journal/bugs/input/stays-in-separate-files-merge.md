# Stays in separate files merged into one course

**Found by** the fixer of [single stays that were omitted](single-stays-omitted-as-restarts.md) (a model).

**Symptom.** Three stays in three files, with irregular times and equal static values, became one course. So did two, if no time recurred.

**Cause.** Any three sorted files counted as random shards of one stay, and a run that starts again counted only within one file.

**Fix.** The records of the two cases can be equal, so the files' names decide, which are public. Only files in one directory with the names
that table writers give their shards are parts of one stay. Between other files, recurring times show a restart again, and so do two sorted runs
that each have three results of their own within the other's period, if a shuffle sorts both with a chance below 1e-5.

The first pattern took any padded number, short number or UUID for a shard's name. A reviewer (a model) found that `stay_0001.csv`, `admission-0001.csv`
and `01.csv` still merged. It now lists each writer's default name. Shards with other names, such as `0.csv`, need `time_per` with the patient ID.

**Rejected.** Listing the names that mean stays, such as years: an unknown name would merge stays in silence, where it now gives a refusal with advice.

**Cost.** One stay whose test is split by device over two sorted files needs `time_per` with the patient ID.

**What remains.** Stays in files that are named as shards, and stays too short to tell from a shuffle, have the bytes and names of one stay.

**Tests.** `TestStaysInSeparateFilesAreNoShardsOfOneStay`, `TestOneStayMaySpanFilesThatAreNoShards`.
