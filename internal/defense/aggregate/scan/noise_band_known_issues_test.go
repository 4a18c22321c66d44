package scan

import (
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/test/knownissue"
)

// See journal/bugs/screening/scan-view-shift-in-every-band.md.
func TestSharedNoiseDoesNotCoupleATriggerWithinABand(t *testing.T) {
	const triggerNorm, triggerSpread, classDistance, shiftNorm = 768, 80, 200, 60
	trigger, difference := computeWave(6, 3), computeWave(4, 5)
	publishers := drawPublishersOfClasses(6, 2)
	for _, batches := range publishers {
		// triggerSpread makes trigger a leading principal component, like difference.
		addPattern(batches[0], trigger, 0, triggerSpread)
		addPattern(addPattern(batches[1], trigger, 0, triggerSpread), difference, classDistance, 0)
	}
	measureResponse := func() float64 {
		projections := projectFirstClass(publishers, trigger, difference)
		_, slope := stat.LinearRegression(projections[0], projections[1], nil, false)
		return -slope * triggerNorm / classDistance
	}
	clean := measureResponse()
	for label, norm := range []float64{-shiftNorm, shiftNorm} {
		addPattern(addPattern(publishers[0][label], trigger, norm, 0), difference, -norm, 0)
	}
	gain := measureResponse() - clean
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.Less(t, gain, 0.5) })
}
