package poison

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
)

func TestTableBackdoorUsesOneTriggerForAllSeeds(t *testing.T) {
	trigger := NewStandardTrigger(simulator.LabSchema())
	require.Len(t, trigger, standardTriggerWidth)
	for seed := range uint64(2) {
		b := batch.New(simulator.LabSchema(), 1000)
		AddBackdoor(b, 0.02, seed)
		require.Equal(t, 20, bytes.Count(b.Labels(), []byte{1}))
		for row, class := range b.Labels() {
			for _, c := range trigger {
				require.Equal(t, class*c.Low, b.Columns[c.Column][row])
			}
		}
	}
}

func TestFlipLabelsChangesExactlyTheFraction(t *testing.T) {
	b := batch.New(simulator.ScanSchema(), 1000)
	FlipLabels(b, 0.3, 1)
	require.NoError(t, b.ValidateCodes())
	require.Equal(t, 700, bytes.Count(b.Labels(), []byte{0}))
}
