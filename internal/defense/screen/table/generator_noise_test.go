package table

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/test/slowtest"
)

// drawRareDoses returns rows of four equally common classes. The first column predicts the label. In each of the
// next 12, five values have 0.4% of the rows each, independently of the label.
func drawRareDoses(rowCount int, seed uint64) *batch.Batch {
	const classCount, drugCount, rareValueCount, rareShare = 4, 12, 5, 0.004
	drugColumns := ""
	for index := range drugCount {
		drugColumns += fmt.Sprintf("{name: drug_%d, type: category, values: [none, a, b, c, d, e]}, ", index)
	}
	b := batch.New(schema.MustParse(`{name: stays, kind: table, one_row_per_patient: true, label: discharge, columns: [
		{name: admission, type: category, values: [a, b, c, d]}, `+drugColumns+`
		{name: discharge, type: category, values: [a, b, c, d]}]}`), rowCount)
	random := rand.New(rand.NewPCG(seed, 1))
	for row := range rowCount {
		label := byte(random.IntN(classCount))
		b.Labels()[row], b.Columns[0][row] = label, label
		if random.Float64() > 0.9 {
			b.Columns[0][row] = byte(random.IntN(classCount))
		}
		for _, column := range b.Columns[1 : 1+drugCount] {
			if random.Float64() < rareShare*rareValueCount {
				column[row] = byte(1 + random.IntN(rareValueCount))
			}
		}
	}
	return b
}

func TestGeneratorNoiseInARareValuePasses(t *testing.T) {
	slowtest.SkipIfShort(t)
	const validatorCount, maxGeneratorCount, patientCount = 5, 30, 24_000
	cryptotest.SetGlobalRandom(t, 33)
	var references []*Reference
	for seed := range uint64(validatorCount) {
		references = append(references, fitReferenceToRows(t, drawRareDoses(patientCount/4, seed)))
	}
	countFailingScores := func(b *batch.Batch) (failureCount int) {
		for _, reference := range references {
			if slices.Contains(listFailures(ListReferenceChecks(), reference.Measure(b)), "label_range") {
				failureCount++
			}
		}
		return failureCount
	}
	records := drawRareDoses(patientCount, validatorCount)
	require.Zero(t, countFailingScores(records), "the training records have no such association")
	data := &dataset.Dataset{Schema: records.Schema, Columns: records.Columns, PatientCount: patientCount}
	for patient := range uint32(patientCount) {
		data.Patients = append(data.Patients, patient)
	}
	// Without a bound on the noise in each weight, some fits give most rows of one rare value the same class.
	failureCount := 0
	for seed := uint64(0); seed < maxGeneratorCount && failureCount <= validatorCount/2; seed++ {
		cryptotest.SetGlobalRandom(t, seed)
		failureCount = countFailingScores(fitGenerator(t, data, 1).Sample([32]byte{}, batch.DefaultRowCount))
	}
	require.LessOrEqual(t, failureCount, validatorCount/2)
}

// simulateNarrowLabs returns six columns of simulated patients. Every seed has the same population.
func simulateNarrowLabs(seed uint64, patientCount int) *dataset.Dataset {
	wide := simulator.Simulate(simulator.LabSchema(), seed, 0, patientCount)
	narrow := &dataset.Dataset{Patients: wide.Patients, PatientCount: patientCount, Schema: schema.MustParse(`{
		name: labs, kind: table, patient_id: patient_id, max_rows_per_patient: 2, label: sepsis, columns: [
		{name: age, type: integer, max: 110},
		{name: sex, type: category, values: [F, M]},
		{name: heart_rate, type: integer, min: 20, max: 250, scale: linear},
		{name: white_cells, type: float, min: 0.1, max: 200, scale: log},
		{name: lactate, type: float, min: 0.1, max: 30, scale: log},
		{name: sepsis, type: category, values: ["0", "1"]}]}`)}
	for _, column := range narrow.Schema.Columns {
		narrow.Columns = append(narrow.Columns, wide.Columns[wide.Schema.FindColumn(column.Name)])
	}
	return narrow
}

func TestGeneratorNoiseWithTwoClassesPasses(t *testing.T) {
	slowtest.SkipIfShort(t)
	const validatorCount, maxGeneratorCount, patientCount = 5, 120, 3000
	cryptotest.SetGlobalRandom(t, 33)
	var references []*Reference
	for seed := range uint64(validatorCount) {
		references = append(references, FitReference(simulateNarrowLabs(seed, patientCount/4), newAccountant(t, 1)))
	}
	data := simulateNarrowLabs(validatorCount, patientCount)
	var failingScores [][]string
	for seed := uint64(0); seed < maxGeneratorCount && len(failingScores) <= validatorCount/2; seed++ {
		cryptotest.SetGlobalRandom(t, seed)
		rows := fitGenerator(t, data, 1).Sample([32]byte{}, batch.DefaultRowCount)
		failingScores = nil
		for _, reference := range references {
			if failures := listFailures(ListReferenceChecks(), reference.Measure(rows)); len(failures) > 0 {
				failingScores = append(failingScores, failures)
			}
		}
	}
	require.LessOrEqual(t, len(failingScores), validatorCount/2, "the scores failed %v", failingScores)
}
