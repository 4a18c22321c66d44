package transfer

import (
	"slices"

	"cirrus.example/cirrus/internal/format/digest"
)

// maxNearBias bounds a near node's share of one client's keys, as a multiple of an equal share. One of three equal
// zones thus serves all of its clients' keys, and a zone with a sixth of the nodes half of them.
const maxNearBias = 3

// nearCandidateCount lets an upload choose between two near nodes. A far one follows them, so that the hedges of
// a transfer leave a failed zone without trying all of its nodes.
const nearCandidateCount = 2

// preferNear reorders addresses, which are in the hash order of key. near is a subsequence of them. All clients of
// one zone measure the same near nodes, so a key still leads them to one node.
func preferNear(addresses, near []string, key digest.Digest) {
	if len(near) == len(addresses) {
		return
	}
	far := slices.DeleteFunc(
		slices.Clone(addresses),
		func(address string) bool { return slices.Contains(near, address) },
	)
	const keyByteRange = 256
	if int(key[0])*len(addresses) >= keyByteRange*maxNearBias*len(near) {
		near, far = far, near
	}
	first := slices.Concat(near[:min(len(near), nearCandidateCount)], far[:1])
	rest := slices.DeleteFunc(
		slices.Clone(addresses),
		func(address string) bool { return slices.Contains(first, address) },
	)
	copy(addresses, slices.Concat(first, rest))
}
