# Scan samples depended on the processor

Found by the independent check of 0.5.0 (a model), in the contracts.

**Symptom.** One generator and seed gave other scans without AVX2, with `purego` and on arm64, so a retried release could
have other bytes.

**Cause.** The vector kernels fuse multiplications with additions, and add in their own order. The portable code did
neither, and on arm64 the compiler fused other operations. `math.Exp` and `NormFloat64` also round by processor.

**Fix.** The portable code rounds as AVX2 does, so stored generators keep their rows on those processors. It emulates
a fused `float32` operation in `float64`, and corrects the rare tie that a second rounding would get wrong. The sampler
has its own exponential and ziggurat, which equal the standard library's on x86-64 with FMA. The recorded digests also
matched on arm64 under QEMU.

**Left.** About ten normal values of a batch come from the tail, through `math.Log`. A difference in its last bit
survives the rounding to `float32` with an estimated probability of 2⁻²⁹ for each.

**Cost.** On x86-64 without AVX2, a test that fits and samples scans took about three times the processor time. There,
and on arm64, a seed gives other scans than in 0.5.0.

**Tests.** `TestSamplesAreEqualOnEveryInstructionSet`, `TestMultiplyAddRoundsOnce`,
`TestPortableFunctionsEqualTheStandardLibraryOfX86`.
