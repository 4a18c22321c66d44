package training

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/knownissue"
)

func TestSharedDisplayDoesNotHideSplitPatientsOfThreeFacilities(t *testing.T) {
	failsCheck := func(assigner string) bool {
		return failsSampleCheck(readBundles(t, formatFacilities(newSplitLayout("$number", assigner), 3, 8)))
	}
	require.True(t, failsCheck(`{"reference":"Organization/$facility"}`))
	isFailure := failsCheck(`{"reference":"Organization/$facility","display":"Mercy Health"}`)
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.True(t, isFailure) })
}
