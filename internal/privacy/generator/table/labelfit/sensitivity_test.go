package labelfit

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch/batchtest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/labelmodel"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/test/slowtest"
)

func newWidestSchema(rowBound int, classes string) *schema.Schema {
	var columns strings.Builder
	for index := range schema.MaxColumnCount - 1 {
		fmt.Fprintf(&columns, "{name: x%d, type: integer, min: 0, max: 254}, ", index)
	}
	return schema.MustParse(fmt.Sprintf("{name: t, kind: table, patient_id: mrn, max_rows_per_patient: %d, label: y, "+
		"columns: [%s{name: y, type: category, values: [%s]}]}", rowBound, columns.String(), classes))
}

// prependPatient adds one patient with rowCount equal rows, which moves every other row in its chunk.
func prependPatient(data *dataset.Dataset, rowCount int, code, label byte) *dataset.Dataset {
	neighbor := &dataset.Dataset{
		Schema: data.Schema, PatientCount: data.PatientCount + 1,
		Patients: append(slices.Repeat([]uint32{uint32(data.PatientCount)}, rowCount), data.Patients...),
	}
	for column, codes := range data.Columns {
		cell := code
		if column == data.Schema.LabelIndex() {
			cell = label
		}
		neighbor.Columns = append(neighbor.Columns, append(slices.Repeat([]byte{cell}, rowCount), codes...))
	}
	return neighbor
}

// Equal extreme rows with saturated logits have parallel terms, and the largest partial sums in float32.
func TestWorstPatientReachesTheSensitivityWithoutExceedingIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, test := range []struct {
		rowBound   int
		classes    string
		priorities []uint8
	}{
		{1, "a, b", []uint8{1, 1}},
		{schema.MaxRowBound, "a, b", []uint8{1, 1}},
		{40, "a, b, c", []uint8{1, 7, 16}},
	} {
		random := rand.New(rand.NewPCG(3, 3))
		tableSchema := newWidestSchema(test.rowBound, test.classes)
		data := &dataset.Dataset{Schema: tableSchema, Columns: batchtest.DrawBatch(random, tableSchema, 1100).Columns}
		for ; data.PatientCount < 1100; data.PatientCount++ {
			data.Patients = append(data.Patients, uint32(data.PatientCount))
		}
		f, predictors := newTestFitter(data, batchtest.DrawBatch(random, tableSchema, 300).Columns, 30)
		prepareRows := func(data *dataset.Dataset) *privateRows {
			weights := dp.WeighRows(data, test.priorities)
			maxPriority := int(slices.Max(test.priorities))
			return newPrivateRows(data.Columns, weights, maxPriority, f.private.features, f.private.clipNorm)
		}
		base := prepareRows(data).sumGradient(predictors)
		largestFraction := 0.0
		for _, code := range []byte{0, 254} {
			for label := range byte(len(test.priorities)) {
				rowCount := max(test.rowBound, labelmodel.ChunkSize+1)
				neighbor := prepareRows(prependPatient(data, rowCount, code, label))
				empty := data.CopyRows(make([]bool, data.RowCount()))
				alone := prepareRows(prependPatient(empty, rowCount, code, label)).sumGradient(predictors)
				difference := neighbor.sumGradient(predictors)
				norm := 0.0
				for index := range difference {
					difference[index] -= base[index]
					norm = math.Hypot(norm, float64(difference[index]))
				}
				require.True(t, slices.Equal(alone, difference), "the patient changed the terms of other rows")
				largestFraction = max(largestFraction, norm/float64(neighbor.getSensitivity()))
			}
		}
		t.Logf("row bound %d: the gradient moves by %.4f of its sensitivity", test.rowBound, largestFraction)
		require.LessOrEqual(t, largestFraction, 1.0)
		require.Greater(t, largestFraction, 0.95)
	}
}

func TestPatientInEveryTailReachesTheSensitivityWithoutExceedingIt(t *testing.T) {
	for _, rowBound := range []int{1, 40} {
		tableSchema := newWidestSchema(rowBound, "a, b, c")
		synthetic := batchtest.DrawBatch(rand.New(rand.NewPCG(3, 3)), tableSchema, 3000).Columns
		var tails []expectedTail
		for _, tail := range labelmodel.ListTails(tableSchema, labelmodel.CountShares(tableSchema, synthetic), labelmodel.FineCellShare) {
			tails = append(
				tails,
				computeExpectedTail(tail, synthetic[tail.Column], slices.Repeat([]float32{1, 0, 0}, 3000)),
			)
		}
		empty := &dataset.Dataset{Schema: tableSchema, Columns: make([][]byte, len(synthetic))}
		patient := prependPatient(empty, 100, 0, 2)
		weights := dp.WeighRows(patient, []uint8{1, 7, 16})
		norm := 0.0
		for _, sum := range sumTailResiduals(tails, Input{Data: patient, Weights: weights}) {
			norm = math.Hypot(norm, float64(sum))
		}
		require.LessOrEqual(t, norm, float64(tailResidualUnit*weights.Sensitivity()))
		require.Greater(t, norm, 0.95*float64(tailResidualUnit*weights.Sensitivity()))
	}
}
