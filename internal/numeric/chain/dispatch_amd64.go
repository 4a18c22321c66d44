//go:build !purego

package chain

import "golang.org/x/sys/cpu"

func init() {
	if cpu.X86.HasAVX2 {
		sumTerms = sumTermsAVX2
		keepBestChoice = keepBestChoiceAVX2
		drawNumbers = drawNumbersAVX2
		lookUpFeatures = lookUpFeaturesAVX2
	}
	if cpu.X86.HasAVX512VNNI {
		sumTerms = sumTermsAVX512
	}
}
