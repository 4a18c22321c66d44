package health

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadingFailsWhileNoCatalogReachesTheLedger(t *testing.T) {
	o := newObservation()
	o.status.Version = 24
	for index := range 5 {
		o.getStorage(index).IsLagging = true
	}
	report := o.assess()
	require.ErrorContains(t, report.CheckFunctions(), "restore-tiles")
	require.False(t, report.Reading.IsWorking)
	require.Zero(t, report.Tolerance.StorageNodeCount)

	o.getStorage(0).Version = 24
	require.True(t, o.assess().Reading.IsWorking)
}
