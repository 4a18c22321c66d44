package panel

import (
	"encoding/binary"
	"slices"

	"cirrus.example/cirrus/internal/digest"
)

// DrawValidators returns the first count validators in the order that seed gives to roster
// without publisher. A larger count extends the result and never changes its prefix.
//
// The order is a Fisher-Yates shuffle whose step i takes its random number from
// SHA-256(seed, i). Stored verdicts depend on it, so it must never change.
func DrawValidators(seed digest.Digest, roster []string, publisher string, count int) []string {
	order := slices.DeleteFunc(slices.Clone(roster), func(name string) bool { return name == publisher })
	count = min(count, len(order))
	for index := range count {
		hash := digest.Sum(binary.BigEndian.AppendUint32(seed[:], uint32(index)))
		// The modulo bias is below len(order) / 2^64.
		other := index + int(binary.BigEndian.Uint64(hash[:])%uint64(len(order)-index))
		order[index], order[other] = order[other], order[index]
	}
	return slices.Clone(order[:count])
}
