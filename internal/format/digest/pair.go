package digest

// sumPair is the fastest implementation that the processor supports.
var sumPair = func(first, second []byte) (Digest, Digest) { return Sum(first), Sum(second) }

// SumPair returns the digests of first and second. The SHA instructions of one hash wait for each other, so
// interleaving two hashes takes little longer than the larger alone.
func SumPair(first, second []byte) (firstDigest, secondDigest Digest) { return sumPair(first, second) }
