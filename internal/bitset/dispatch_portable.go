//go:build !amd64 || purego

package bitset

func partitionVector([]uint64, []byte, *[256]byte) bool { return false }
func sumIntersectionsVector(_, _, _, _ []uint64) bool   { return false }
func hasTileKernels() bool                              { return false }
func gatherTiles(_, _ []byte, _ [][]byte, _ []uint32)   {}
