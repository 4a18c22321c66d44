//go:build !purego

package chain

import "golang.org/x/sys/cpu"

func init() {
	if cpu.X86.HasAVX2 {
		sumBlocks = sumBlocksAVX2
		keepBestChoice = keepBestChoiceAVX2
		drawCells = drawCellsAVX2
		lookUpFeatures = lookUpFeaturesAVX2
		prefetchOperands = prefetchOperandsAMD64
	}
}
