//go:build !amd64 || purego

package bitset

func partitionVector([]uint64, []byte, *[256]byte) bool               { return false }
func sumIntersectionsVector(_, _ []uint64, _ int, _, _ []uint64) bool { return false }
func addLookupsVector([]uint16, []byte, *[256]byte) int               { return 0 }
func (*PairCounter) countPairsVector(_ []uint64, _, _, _ int) bool    { return false }
func addCountsVector(_, _, _ []uint16) int                            { return 0 }
func skipToExcessVector(_, _ []uint16, _ []float32, _, _ float32) int { return 0 }
func selectRangeVector(_ []uint64, _ []byte, _, _ byte) int           { return 0 }
func listRowsVector([]uint32, []uint64) (int, bool)                   { return 0, false }
func compressCodesVector(_, _ []byte, _ []uint64) bool                { return false }
func intersectVector(_, _, _ []uint64) bool                           { return false }
func uniteVector(_, _, _ []uint64) bool                               { return false }
func hasTileKernels() bool                                            { return false }
func gatherTiles(_, _ []byte, _ []uint32)                             {}
func interleaveTiles([]byte, int, *[TileSize][]byte) int              { return 0 }

func clearSmallSharesVector(_, _ []uint16, _, _ uint16) (int, uint64, bool) { return 0, 0, false }

func findRepeatsVector(*WideTile, []uint32, int, *[LimitCount]byte) (uint32, bool) { return 0, false }

func countByClassKernel([][TileSize][256]uint32, []byte, [][]byte) int     { return 0 }
func countInterleavedKernel(*[TileSize * 256]uint16, []byte, []uint32) int { return 0 }
