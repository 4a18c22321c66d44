package aggregate

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batch/batchtest"
	"cirrus.example/cirrus/internal/format/schema"
)

// A fit is repeated by the next storage node, so a panic would stop each of them in turn.
func FuzzEveryPoolGivesAValidView(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		kind := schema.KindTable
		if seed%4 == 0 {
			kind = schema.KindScan
		}
		tableSchema := batchtest.DrawSchema(random, kind, 20)
		publishers := make([][]*batch.Batch, 1+random.IntN(7))
		shared := batchtest.DrawBatch(random, tableSchema, 1+random.IntN(1500))
		for index := range publishers {
			publishers[index] = []*batch.Batch{
				batchtest.ChooseValue(random, shared, batchtest.DrawBatch(random, tableSchema, 1+random.IntN(1500))),
			}
		}
		fitted, err := Fit(tableSchema, publishers, random.IntN((len(publishers)+1)/2))
		require.NoError(t, err)
		encoded, err := AddFitVersion(fitted.Marshal(), FitVersion)
		require.NoError(t, err)
		model, err := Load(tableSchema, encoded)
		require.NoError(t, err)
		require.Equal(t, fitted.Marshal(), model.Marshal())
		rows, _ := model.Render(nil, [32]byte{}, 100)
		require.NoError(t, rows.ValidateCodes())
	})
}
