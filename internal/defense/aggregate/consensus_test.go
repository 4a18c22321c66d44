package aggregate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
)

func TestFitRequiresAnHonestMajorityWithRows(t *testing.T) {
	labs := simulator.LabSchema()
	publishers := [][]*batch.Batch{{batch.New(labs, 10)}, nil, {batch.New(labs, 0)}, {batch.New(labs, 10)}}
	_, err := Fit(labs, publishers, 1)
	require.ErrorIs(t, err, ErrTooFewPublishers)
	_, err = Fit(labs, publishers, -1)
	require.ErrorContains(t, err, "colluder count is -1")

	model, err := Fit(labs, append(publishers, publishers[0]), 1)
	require.NoError(t, err)
	loaded, err := Load(labs, model.Marshal())
	require.NoError(t, err)
	require.Equal(t, model.Marshal(), loaded.Marshal())
}
