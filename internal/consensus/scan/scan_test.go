package scan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/simulator"
)

func simulateBatch(siteIndex, rowCount int) *batch.Batch {
	data := simulator.Simulate(simulator.ScanSchema(), 1, siteIndex, rowCount)
	rows := batch.New(data.Schema, rowCount)
	copy(rows.Pixels(), data.Pixels())
	copy(rows.Labels(), data.Labels())
	return rows
}

func simulatePublishers(publisherCount, rowCount int) (publishers [][]*batch.Batch) {
	for index := range publisherCount {
		publishers = append(publishers, []*batch.Batch{simulateBatch(index, rowCount)})
	}
	return publishers
}

func computeAccuracy(model *Model, rows *batch.Batch) float64 {
	_, probabilities := model.Render(rows, [32]byte{}, rows.RowCount)
	correctCount, classCount := 0, rows.Schema.ClassCount()
	for row, label := range rows.Labels() {
		if values := probabilities[row*classCount:][:classCount]; values[label] == slices.Max(values) {
			correctCount++
		}
	}
	return float64(correctCount) / float64(rows.RowCount)
}

func TestLoadedModelLabelsAnUnseenSite(t *testing.T) {
	model, err := Load(simulator.ScanSchema(), Fit(simulator.ScanSchema(), simulatePublishers(5, 2000), 1).Marshal())
	require.NoError(t, err)
	accuracy := computeAccuracy(model, simulateBatch(9, 1000))
	t.Log(accuracy)
	require.Greater(t, accuracy, 0.8)
}
