//go:build !purego

package digest

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"

	"github.com/klauspost/cpuid/v2"
)

// maxKernelSize bounds the time for which the garbage collector cannot preempt the kernel.
const maxKernelSize = 64 << 10

// A state holds the words A to H of SHA-256 in the order of the SHA instructions. wordIndexes has their indexes.
var (
	wordIndexes  = [8]int{3, 2, 7, 6, 1, 0, 5, 4}
	initialState = [8]uint32{
		0x9b05688c, 0x510e527f, 0xbb67ae85, 0x6a09e667, 0x5be0cd19, 0x1f83d9ab, 0xa54ff53a, 0x3c6ef372,
	}
)

func init() {
	if cpuid.CPU.Supports(cpuid.SHA, cpuid.AVX) {
		sumPair = sumPairInterleaved
	}
}

func sumPairInterleaved(first, second []byte) (Digest, Digest) {
	states := [2][8]uint32{initialState, initialState}
	size := min(len(first), len(second)) &^ (sha256.BlockSize - 1)
	for start := 0; start < size; start += maxKernelSize {
		hashBlockPairs(&states, &first[start], &second[start], min(size-start, maxKernelSize)/sha256.BlockSize)
	}
	return finishSum(&states[0], first, size), finishSum(&states[1], second, size)
}

// finishSum hands state, which covers hashedSize bytes of data, to crypto/sha256 in its marshaled form.
func finishSum(state *[8]uint32, data []byte, hashedSize int) Digest {
	marshaled := append(make([]byte, 0, 2*sha256.BlockSize), "sha\x03"...)
	for _, index := range wordIndexes {
		marshaled = binary.BigEndian.AppendUint32(marshaled, state[index])
	}
	marshaled = binary.BigEndian.AppendUint64(marshaled[:len(marshaled)+sha256.BlockSize], uint64(hashedSize))
	hash := sha256.New()
	if err := hash.(encoding.BinaryUnmarshaler).UnmarshalBinary(marshaled); err != nil {
		panic(err) // Package hash promises that later versions of Go read this form.
	}
	hash.Write(data[hashedSize:])
	return Digest(hash.Sum(nil))
}
