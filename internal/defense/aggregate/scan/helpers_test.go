package scan

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/imaging"
	"cirrus.example/cirrus/internal/numeric/softlabel"
)

func newTestSchema(classCount int) *schema.Schema {
	values := make([]string, classCount)
	for label := range values {
		values[label] = fmt.Sprint("class", label)
	}
	return schema.MustParse(`{name: scans, kind: scan, one_row_per_patient: true, label: label, columns: [
		{name: image, type: image, height: 28, width: 28},
		{name: label, type: category, values: [` + strings.Join(values, ", ") + `]}]}`)
}

// drawBatch cycles through labels. An image is its label's fixed pattern of 4×4 blocks, plus noise.
func drawBatch(tableSchema *schema.Schema, seed, rowCount int, labels ...byte) *batch.Batch {
	rows := batch.New(tableSchema, rowCount)
	noise := rand.NewPCG(uint64(seed), 0)
	for row := range rowCount {
		label := labels[row%len(labels)]
		image := imaging.GetImage(rows.Pixels(), row)
		pattern := rand.NewPCG(uint64(label), 1).Uint64()
		for pixel := range image {
			block := pixel/imaging.Side/4*7 + pixel%imaging.Side/4
			image[pixel] = byte(pattern>>block&1*96 + noise.Uint64()%64)
		}
		rows.Labels()[row] = label
	}
	return rows
}

func simulateRows(tableSchema *schema.Schema, site int) *batch.Batch {
	const rowCount = 2000
	data, rows := simulator.Simulate(tableSchema, 2, site, rowCount), batch.New(tableSchema, rowCount)
	copy(rows.Pixels(), data.Pixels())
	copy(rows.Labels(), data.Labels())
	return rows
}

func drawPublishers(
	tableSchema *schema.Schema,
	publisherCount, rowCount int,
	labels ...byte,
) (publishers []*batch.Batch) {
	for index := range publisherCount {
		publishers = append(publishers, drawBatch(tableSchema, index, rowCount, labels...))
	}
	return publishers
}

func trainVoters(publishers []*batch.Batch) []*Voter {
	voters := make([]*Voter, len(publishers))
	parallel.RunTasks(len(voters), func(index int) { voters[index] = TrainVoter(publishers[index]) })
	return voters
}

func fitPublishers(publishers []*batch.Batch, colluderCount int) Result {
	return Fit(publishers[0].Schema, trainVoters(publishers), colluderCount)
}

// computeMeanProbability returns the mean probability that the network of model gives to the labels of rows.
func computeMeanProbability(model *Model, rows *batch.Batch) (mean float64) {
	probabilities := softlabel.ComputeProbabilities(model.computeLogits(rows.Pixels()), rows.Schema.ClassCount())
	for row, label := range rows.Labels() {
		mean += float64(probabilities[row*rows.Schema.ClassCount()+int(label)]) / float64(rows.RowCount)
	}
	return mean
}
