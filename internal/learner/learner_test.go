package learner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/schema"
	"cirrus.example/cirrus/internal/simulator"
)

func evaluateOnNewPatients(t *testing.T, tableSchema *schema.Schema, examples Examples) Metrics {
	model, err := Train(tableSchema, []Examples{examples}, 1)
	require.NoError(t, err)
	metrics, err := model.Evaluate(simulator.Simulate(tableSchema, 2, 0, 3000).Columns)
	require.NoError(t, err)
	t.Logf("%s: %+v", tableSchema.Name, metrics)
	return metrics
}

func TestModelLearnsTablesAndScans(t *testing.T) {
	for _, tableSchema := range []*schema.Schema{simulator.LabSchema(), simulator.ScanSchema()} {
		examples := Examples{Columns: simulator.Simulate(tableSchema, 1, 0, 10_000).Columns}
		require.Greater(t, evaluateOnNewPatients(t, tableSchema, examples).AUC, 0.8)
	}
}

func TestDegenerateInputIsRefused(t *testing.T) {
	data := simulator.Simulate(simulator.LabSchema(), 1, 0, 100)
	_, err := Train(data.Schema, nil, 1)
	require.ErrorContains(t, err, "no rows")

	model, err := Train(data.Schema, []Examples{{Columns: data.Columns}}, 1)
	require.NoError(t, err)
	clear(data.Labels())
	_, err = model.Evaluate(data.Columns)
	require.ErrorContains(t, err, "1 distinct labels")
}
