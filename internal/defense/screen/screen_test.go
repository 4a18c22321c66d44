package screen

import (
	"math/rand/v2"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batch/batchtest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
)

func fitReferenceToRows(t *testing.T, rows *batch.Batch) Reference {
	data := &dataset.Dataset{Schema: rows.Schema, Columns: rows.Columns, PatientCount: rows.RowCount}
	for patient := range uint32(rows.RowCount) {
		data.Patients = append(data.Patients, patient)
	}
	accountant, err := dp.NewAccountant(budget.Budget{MicroEpsilon: 1e7, PicoDelta: 1000})
	require.NoError(t, err)
	reference, err := FitReference(data, accountant)
	require.NoError(t, err)
	return reference
}

// A panic would stop a storage node or a whole panel, and an invalid statistic would leave a release pending.
func FuzzEveryValidBatchGetsValidStatistics(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		cryptotest.SetGlobalRandom(t, seed)
		random := rand.New(rand.NewPCG(seed, 0))
		kind := schema.KindTable
		maxRowCount := batch.MaxRowCount
		if seed%4 == 0 {
			kind = schema.KindScan
			maxRowCount = batch.DefaultRowCount + 1
		}
		tableSchema := batchtest.DrawSchema(random, kind, schema.MaxLevelCount)
		reference := fitReferenceToRows(t, batchtest.DrawBatch(random, tableSchema, 3000))
		inspector := NewInspector(tableSchema)
		for range 3 {
			rows := batchtest.DrawBatch(random, tableSchema,
				batchtest.ChooseValue(random, 1+random.IntN(200), 1+random.IntN(12_000), maxRowCount))
			require.NoError(t, reference.Measure(rows).Validate(ListReferenceChecks(tableSchema)))
			if summary := Summarize(rows, [32]byte{}); summary != nil {
				statistics, err := reference.MeasureSummary(summary)
				require.NoError(t, err)
				require.NoError(t, statistics.Validate(ListReferenceChecks(tableSchema)))
			}
			inspection := inspector.Inspect(rows)
			require.NoError(t, inspection.Validate(ListInspectionChecks(tableSchema)))
			inspector.Commit(rows, inspection, nil)
		}
	})
}
