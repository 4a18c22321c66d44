//go:build !amd64 || purego

package bitset

func partitionVector([]uint64, []byte, *[256]byte) bool               { return false }
func sumIntersectionsVector(_, _ []uint64, _ int, _, _ []uint64) bool { return false }
func addLookupsVector([]uint16, []byte, *[256]byte) int               { return 0 }
func (*RowMatrix) transposeSets()                                     {}
func (*RowMatrix) countIntersectionsVector([]uint16, []uint64) bool   { return false }
func partitionIntervalsVector(_ []uint64, _, _ []byte) bool           { return false }
func combineCountsVector(_, _, _ []uint16, _ bool) int                { return 0 }
func skipToExcessVector(_, _ []uint16, _ []float32, _, _ float32) int { return 0 }
func selectRangeVector(_ []uint64, _ []byte, _, _ byte) int           { return 0 }
func listRowsVector([]uint32, []uint64, bool) (int, bool)             { return 0, false }
func gatherCodesKernel([]byte, [][]byte, []uint32) int                { return 0 }
func intersectVector(_, _, _ []uint64) bool                           { return false }
func uniteVector(_, _, _ []uint64) bool                               { return false }
func hasTileKernels() bool                                            { return false }
func gatherTiles(_, _ []byte, _ []uint32)                             {}
func interleaveTiles([]byte, int, *[TileSize][]byte) int              { return 0 }

func clearSmallSharesVector(_, _ []uint16, _, _ uint16) (int, uint64, bool) { return 0, 0, false }

func findRepeatsVector(*WideTile, []uint32, int, *[LimitCount]byte) (uint32, bool) { return 0, false }

func countByClassKernel([][TileSize][256]uint32, []byte, [][]byte) int          { return 0 }
func countInterleavedKernel(*[TileSize * 256]uint16, []byte, []uint32, int) int { return 0 }
func narrowCountsVector(*[256]uint16, *[256]uint32) bool                        { return false }
func sumByCodeKernel(*[256]uint64, []byte, []uint32, []uint64) int              { return 0 }

func maximizeSurplusesVector(*[SurplusCount]int64, []uint64, *SurplusWeights) bool { return false }

func translateVector(_, _ []byte, _ *[256]byte) int { return 0 }

func selectMembersVector([]uint64, []byte, *CodeSet) int { return 0 }

func findBoundsVector[Value any](*[64]Value, []Value) (_, _ int) { return 0, 0 }
