package table

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
)

// A symptom table has a label, then a diagnosis, and then symptomCount symptoms. All have two values.
const diagnosisColumn, firstSymptomColumn, symptomCount = 1, 2, 8

// drawSymptomPool calls drawRow, which sets the diagnosis and symptoms, for each row of each publisher.
func drawSymptomPool(drawRow func(publisher int, row []byte, drawBit func(logit float64) byte)) [][]*batch.Batch {
	columns := make([]string, firstSymptomColumn+symptomCount)
	for index := range columns {
		columns[index] = fmt.Sprintf("{name: c%d, type: category, values: [absent, present]}", index)
	}
	tableSchema := schema.MustParse(
		"{name: test, kind: table, one_row_per_patient: true, label: c0, columns: [" + strings.Join(
			columns,
			",",
		) + "]}",
	)
	random := rand.New(rand.NewPCG(5, 6))
	publishers := make([][]*batch.Batch, publisherCount)
	drawBit := func(logit float64) byte { return byte(random.Float64() + 1/(1+math.Exp(-logit))) }
	for publisher := range publishers {
		b := batch.New(tableSchema, 2000)
		for index := range b.RowCount {
			row := make([]byte, len(columns))
			row[0] = drawBit(0)
			drawRow(publisher, row, drawBit)
			for column, code := range row {
				b.Columns[column][index] = code
			}
		}
		publishers[publisher] = []*batch.Batch{b}
	}
	return publishers
}

// measureLogOddsRatios returns the association of each symptom with the diagnosis in the view of publishers.
func measureLogOddsRatios(publishers [][]*batch.Batch) (ratios []float64) {
	rows, _ := Fit(publishers[0][0].Schema, publishers, colluderCount).Render(nil, [32]byte{}, 400_000)
	for _, symptoms := range rows.Columns[firstSymptomColumn:] {
		var counts [2][2]float64
		for row, symptom := range symptoms {
			counts[symptom][rows.Columns[diagnosisColumn][row]]++
		}
		ratios = append(ratios, math.Log(counts[1][1]*counts[0][0]/counts[1][0]/counts[0][1]))
	}
	return ratios
}

func TestColludersCannotAssociateOtherColumns(t *testing.T) {
	publishers := drawSymptomPool(func(publisher int, row []byte, drawBit func(float64) byte) {
		row[diagnosisColumn] = drawBit(float64(publisher%3) - 2)
		for column := firstSymptomColumn; column < len(row); column++ {
			// Honest case mixes differ widely, which leaves room below the winsorizing bounds.
			row[column] = drawBit(float64(publisher%10)/3 - 4)
			if publisher < colluderCount {
				row[column] = row[diagnosisColumn] * drawBit(-0.5)
			}
		}
	})
	require.InDeltaSlice(t, make([]float64, symptomCount), measureLogOddsRatios(publishers), 0.15)
}

func TestViewKeepsAssociationsAmongManyColumns(t *testing.T) {
	publishers := drawSymptomPool(func(_ int, row []byte, drawBit func(float64) byte) {
		hiddenCause := float64(drawBit(0))
		for column := diagnosisColumn; column < len(row); column++ {
			row[column] = drawBit(hiddenCause - 0.5)
		}
	})
	for _, ratio := range measureLogOddsRatios(publishers) {
		require.InEpsilon(t, 2*math.Log(math.Cosh(0.5)), ratio, 0.2)
	}
}

func TestViewKeepsAssociationThatOnlySpecialistsHold(t *testing.T) {
	publishers := drawSymptomPool(func(publisher int, row []byte, drawBit func(float64) byte) {
		if publisher <= colluderCount {
			row[diagnosisColumn] = 1
		}
		row[firstSymptomColumn] = drawBit(2*float64(row[diagnosisColumn]) - 1)
	})
	require.InDelta(t, 2, measureLogOddsRatios(publishers)[0], 0.2)
}

// The marker is unrelated to age by itself, and related only given the correlate.
func TestViewKeepsConditionalAssociations(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	publishers := drawPool(0)[:10]
	encodeScore := func(score float64) byte { return byte(min(max(50+12*score, 0), 99)) }
	for _, batches := range publishers {
		columns := batches[0].Columns
		for row := range batches[0].RowCount {
			age := random.NormFloat64()
			marker := random.NormFloat64()
			columns[ageColumn][row] = encodeScore(age)
			columns[markerColumn][row] = encodeScore(marker)
			columns[correlateColumn][row] = encodeScore(0.8*marker - 0.3*age + 0.5*random.NormFloat64())
		}
	}
	measureCorrelation := func(rows *batch.Batch) float64 {
		var ages, residuals []float64
		for row, age := range rows.Columns[ageColumn] {
			ages = append(ages, float64(age))
			explained := 0.8 * float64(rows.Columns[markerColumn][row])
			residuals = append(residuals, float64(rows.Columns[correlateColumn][row])-explained)
		}
		return stat.Correlation(ages, residuals, nil)
	}
	rows, _ := Fit(testSchema, publishers, 1).Render(nil, [32]byte{}, 100_000)
	require.InDelta(t, measureCorrelation(publishers[0][0]), measureCorrelation(rows), 0.04)
}
