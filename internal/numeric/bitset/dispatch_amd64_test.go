//go:build !purego

package bitset

import "testing"

func TestAVX2KernelsMatchRowByRowSums(t *testing.T) {
	defer func(original bool) { hasAVX512 = original }(hasAVX512)
	hasAVX512 = false
	TestKernelsMatchRowByRowSums(t)
	TestSetOperationsMatchRowByRowSums(t)
	TestAddLookupsMatchesIndexing(t)
	TestIntervalsMatchTheirBounds(t)
	TestRowMatrixMatchesWordByWordCounts(t)
	TestSelectedRowsAndCodesMatchTheRange(t)
}

func TestFallbacksMatchDefinitions(t *testing.T) {
	defer func(avx512, avx2, bmi1 bool) { hasAVX512, hasAVX2, hasBMI1 = avx512, avx2, bmi1 }(
		hasAVX512,
		hasAVX2,
		hasBMI1,
	)
	hasAVX512 = false
	hasAVX2 = false
	hasBMI1 = false
	TestIntervalsMatchTheirBounds(t)
	TestRowMatrixMatchesWordByWordCounts(t)
	TestSelectedRowsAndCodesMatchTheRange(t)
	TestSetOperationsMatchRowByRowSums(t)
	TestFindExcessFindsEveryOutlyingSum(t)
	TestSurplusesMatchTheBestOfAllRanges(t)
	TestHistogramsMatchCellByCellCounts(t)
	TestSelectedMembersMatchTheirCodes(t)
	TestBoundsMatchMinAndMax(t)
}
