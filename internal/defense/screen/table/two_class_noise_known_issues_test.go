package table

import (
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/test/knownissue"
)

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

// See journal/bugs/screening/generator-noise-with-two-classes.md.
func TestGeneratorNoiseWithTwoClassesPasses(t *testing.T) {
	const validatorCount, maxGeneratorCount, patientCount = 5, 500, 8000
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
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.LessOrEqual(t, len(failingScores), validatorCount/2, "the scores failed %v", failingScores)
	})
}
