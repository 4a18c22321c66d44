# One patient's images in a Parquet file exceed the memory bound

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A file of 694 MiB held 20,000 small PNG files, and one patient's 300 DICOM files of 18 MB. `site train`
took about 15 GiB, where the manual states about 1.5 GiB. A manifest of such images took 0.2 GiB. One patient can thus
decide whether a fit runs out of memory.

**Cause.** `readColumns` derives the rows of a block from the file's mean compressed row size, so a block holds any
number of large images. `fileMemory` covers only images that are read from a path.

**Fix.** A block reads its images first, and ends once they take 16 MiB. The blocks being encoded hold at most 128 MiB together.
That still left 9 GiB, because parquet-go keeps each finished row group's dictionary and last page. `rowGroupPages` closes them.
A page is still decompressed whole.

**Tests.** `TestBlockOfLargeParquetImagesIsBounded`, `TestFinishedRowGroupsHoldNoMemory`.
