package protocol

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/codec"
)

func TestLargestModelFitsItsRequestAndItsTile(t *testing.T) {
	const generatorCount, batchCount, lastIndex = 2000 * 6, 32, 110_000_000
	deviation := GeneratorDeviation{
		Site: strings.Repeat("s", 64), Score: 1.0 / 3, Weight: 1.0 / 3, Column: strings.Repeat("c", 64),
	}
	registration := ModelRegistration{
		SourceIndexes: slices.Repeat([]int64{lastIndex}, generatorCount*batchCount),
		Deviations:    slices.Repeat([]GeneratorDeviation{deviation}, generatorCount),
	}
	commandSize := len(codec.Marshal(registration))
	require.Less(t, commandSize, MaxCommandSize)
	require.Less(t, int64(commandSize), RegisterModel.MaxRequestSize)

	leaf, err := json.Marshal(Entry{SourceIndexes: registration.SourceIndexes})
	require.NoError(t, err)
	require.Less(t, len(leaf), 3*commandSize)
	require.Less(t, int64(3*MaxCommandSize), min(StoreTile.MaxRequestSize, RestoreTile.MaxRequestSize))
}
