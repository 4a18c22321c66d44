package panel

import (
	"encoding/binary"
	"slices"

	"cirrus.example/cirrus/internal/format/digest"
)

// DrawValidators returns the first count validators in the order that seed gives to validators
// without publisher. validators must be sorted. A larger count extends the result and never changes its prefix.
//
// The order is a Fisher-Yates shuffle whose step i takes its random number from
// SHA-256(seed, i). Stored verdicts depend on it, so it must never change.
func DrawValidators(seed digest.Digest, validators []string, publisher string, count int) []string {
	publisherIndex, isListed := slices.BinarySearch(validators, publisher)
	candidateCount := len(validators)
	if isListed {
		candidateCount--
	}
	// swapped holds the elements of the shuffle that have moved, so validators is not copied.
	swapped := make(map[int]string, min(count, candidateCount))
	getCandidate := func(index int) string {
		if name, isSwapped := swapped[index]; isSwapped {
			return name
		}
		if isListed && index >= publisherIndex {
			index++
		}
		return validators[index]
	}
	order := make([]string, min(count, candidateCount))
	input := binary.BigEndian.AppendUint32(seed[:], 0)
	for index := range order {
		binary.BigEndian.PutUint32(input[len(seed):], uint32(index))
		hash := digest.Sum(input)
		// The modulo bias is below candidateCount / 2^64.
		other := index + int(binary.BigEndian.Uint64(hash[:])%uint64(candidateCount-index))
		order[index] = getCandidate(other)
		swapped[other] = getCandidate(index)
	}
	return order
}
