# Image decoding took 1 GiB for each core

**Found by** an independent tester of the clients (a model).

**Symptom.** Twelve JPEG files of 384 KiB took 2.9 GiB on 3 cores, so one patient could end a fit on a large machine.

**Cause and fix.** Decoders were counted, whatever their sizes. Two semaphores now bound the pixels and the file bytes
in memory. The same input takes 1.1 GiB.

**Cost.** Color images of the largest size are decoded one at a time, and gray ones four at a time.

**Tests.** `TestDecodeWaitsForMemory`.
