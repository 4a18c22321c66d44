//go:build !purego

package chain

import (
	"golang.org/x/sys/cpu"

	"cirrus.example/cirrus/internal/base/simd"
)

func init() {
	if cpu.X86.HasAVX2 {
		sumBlocks = sumBlocksAVX2
		keepBestChoice = keepBestChoiceAVX2
		drawCells = drawCellsAVX2
		lookUpFeatures = lookUpFeaturesAVX2
		prefetchOperands = prefetchOperandsAMD64
	}
	if simd.HasAVX512 {
		sumBlocks, searchFeatures = sumBlocksAVX512, searchFeaturesAVX512
	}
}
