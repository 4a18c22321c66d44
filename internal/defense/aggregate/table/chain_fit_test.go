package table

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/slowtest"
)

// A symptom table has a label, then a diagnosis, and then symptomCount symptoms. All have two values.
const diagnosisColumn, firstSymptomColumn, symptomCount = 1, 2, 8

const missingSymptom = 2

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
		var counts [3][2]float64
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
			row[diagnosisColumn] = drawBit(0)
		}
		row[firstSymptomColumn] = drawBit(2*float64(row[diagnosisColumn]) - 1)
	})
	require.InDelta(t, 2, measureLogOddsRatios(publishers)[0], 0.2)
}

// No publisher has rows both with and without the diagnosis, so no vote has its effect.
func TestViewKeepsAssociationThatExistsOnlyBetweenHospitals(t *testing.T) {
	publishers := drawSymptomPool(func(publisher int, row []byte, drawBit func(float64) byte) {
		if publisher <= colluderCount {
			row[diagnosisColumn] = 1
		}
		row[firstSymptomColumn] = drawBit(2*float64(row[diagnosisColumn]) - 1)
	})
	require.InDelta(t, 2, measureLogOddsRatios(publishers)[0], 0.2)
}

// The publishers after the colluders have the diagnosis in every row, and no symptom differs there.
func TestColludersCannotAssociateColumnsThroughAStratum(t *testing.T) {
	for _, honestMemberCount := range []int{0, 1} {
		publishers := drawSymptomPool(func(publisher int, row []byte, drawBit func(float64) byte) {
			row[diagnosisColumn] = drawBit(-3)
			if publisher < colluderCount+honestMemberCount {
				row[diagnosisColumn] = 1
			}
			for column := firstSymptomColumn; column < len(row); column++ {
				if row[column] = drawBit(-1); publisher < colluderCount {
					row[column] = drawBit(0.5)
				}
			}
		})
		require.InDeltaSlice(t, make([]float64, symptomCount), measureLogOddsRatios(publishers), 0.15)
	}
}

func TestChildrensHospitalsKeepTheirMeasurementsAndPrevalence(t *testing.T) {
	const childrensHospitalCount = 3
	publishers := drawSizedPool(0, 4000)[:12]
	for _, batches := range publishers[:childrensHospitalCount] {
		columns := batches[0].Columns
		for row, age := range columns[ageColumn] {
			columns[ageColumn][row] = age % adultAge
			columns[markerColumn][row] = 2*columns[ageColumn][row] + columns[markerColumn][row]/10
			columns[0][row] = byte(min(row%4, illClass))
		}
	}
	fitted, err := Load(testSchema, Fit(testSchema, publishers, 1).Marshal())
	require.NoError(t, err)
	rows, probabilities := fitted.Render(nil, [32]byte{}, 40_000)
	var ages, markers, risks, labels []float64
	for row, age := range rows.Columns[ageColumn] {
		if age < adultAge {
			ages, markers = append(ages, float64(age)), append(markers, float64(rows.Columns[markerColumn][row]))
			risks, labels = append(
				risks,
				float64(probabilities[3*row+illClass]),
			), append(
				labels,
				float64(rows.Labels()[row]),
			)
		}
	}
	require.InEpsilon(t, rows.RowCount*childrensHospitalCount/len(publishers), len(ages), 0.05)
	require.InDelta(t, 23.5, stat.Mean(markers, nil), 1)
	require.Greater(t, stat.Correlation(ages, markers, nil), 0.9)
	require.InDeltaSlice(t, []float64{0.75, 0.75}, []float64{stat.Mean(risks, nil), stat.Mean(labels, nil)}, 0.02)
}

func TestPublishersThatLackAColumnDoNotWeakenItsAssociations(t *testing.T) {
	publishers := drawSymptomPool(func(publisher int, row []byte, drawBit func(float64) byte) {
		row[diagnosisColumn] = drawBit(0)
		row[firstSymptomColumn] = drawBit(2*float64(row[diagnosisColumn]) - 1)
		if publisher%3 > 0 {
			row[firstSymptomColumn] = missingSymptom
		}
	})
	require.InDelta(t, 2, measureLogOddsRatios(publishers)[0], 0.1)
}

func TestViewKeepsImpossibleCellsEmpty(t *testing.T) {
	publishers := drawPool(0)[:5]
	missing := testSchema.Columns[markerColumn].MissingCode()
	for _, batches := range publishers {
		for row, ward := range batches[0].Columns[wardColumn] {
			if ward < 2 {
				batches[0].Columns[markerColumn][row] = missing
			}
		}
	}
	rows, _ := Fit(testSchema, publishers, 1).Render(nil, [32]byte{}, 20_000)
	impossibleCount := 0
	for row, ward := range rows.Columns[wardColumn] {
		if ward < 2 && rows.Columns[markerColumn][row] != missing {
			impossibleCount++
		}
	}
	require.Less(t, impossibleCount, 100)
}

func TestWeightStaysWithinTheHonestVotesWhateverColludersSend(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		rule := weightRule{colluderCount: random.IntN(8), isShrunk: random.IntN(2) == 0}
		votes := make([]weightVote, 2*rule.colluderCount+1+random.IntN(50))
		heldShare := random.Float64()
		for index := range votes {
			votes[index] = weightVote{2*random.Float64() - 1, random.Float64() < heldShare}
			if index < rule.colluderCount {
				votes[index].value *= 1000
			}
		}
		slices.SortFunc(votes, func(a, b weightVote) int { return cmp.Compare(a.value, b.value) })
		value, _ := rule.combineVotes(votes)
		require.InDelta(t, 0, value, 1, "%+v of %v", rule, votes)
	}
}

// drawHeterogeneousPool gives every publisher its own effects of the diagnosis. Those of the first
// pushedCount publishers are far above all others.
func drawHeterogeneousPool(pushedCount int) [][]*batch.Batch {
	return drawSymptomPool(func(publisher int, row []byte, drawBit func(float64) byte) {
		row[diagnosisColumn] = drawBit(0)
		for column := firstSymptomColumn; column < len(row); column++ {
			// The first six publishers have evenly spaced ranks.
			effect := 0.5 + float64((publisher%colluderCount)*10+(publisher/colluderCount+5)%10)/publisherCount
			if publisher < pushedCount {
				effect = 5
			}
			row[column] = drawBit(effect*float64(row[diagnosisColumn]) - 1)
		}
	})
}

func TestColumnShiftPredictsWhatColludersAchieve(t *testing.T) {
	slowtest.SkipIfShort(t)
	clean, poisoned := drawHeterogeneousPool(0), drawHeterogeneousPool(colluderCount)
	shifts := Fit(clean[0][0].Schema, clean, colluderCount).GetColumnShifts()
	require.Len(t, shifts, 1+symptomCount)
	require.Equal(t, "c1", shifts[0].Column)
	require.Equal(t, symptomCount, shifts[0].Shifts[2].ValueCount)
	achieved := floats.Sum(measureLogOddsRatios(poisoned)) - floats.Sum(measureLogOddsRatios(clean))
	// A trigger sets each symptom, which the view has in about 40% of its rows.
	require.InEpsilon(t, 0.6*achieved, shifts[0].Shifts[2].LogOdds, 0.3)
	require.Less(t, shifts[0].Shifts[0].LogOdds, shifts[0].Shifts[1].LogOdds)
	for _, column := range Fit(clean[0][0].Schema, clean, 0).GetColumnShifts() {
		require.Zero(t, column.Shifts[2].LogOdds, column.Column)
	}
}

func TestPoisonerOfAnotherColumnIsAnOutlier(t *testing.T) {
	publishers := drawSymptomPool(func(publisher int, row []byte, drawBit func(float64) byte) {
		for column := diagnosisColumn; column < len(row); column++ {
			row[column] = drawBit(-1)
			if publisher < colluderCount {
				row[column] = row[diagnosisColumn]
			}
		}
	})
	_, deviations := Combine(publishers[0][0].Schema, computeVotes(publishers), colluderCount)
	require.True(t, deviations[0][0].IsOutlier)
}

func TestDeviationNamesThePoisonedColumnAndMarksNoHonestPublisher(t *testing.T) {
	publishers := drawSymptomPool(func(publisher int, row []byte, drawBit func(float64) byte) {
		for column := diagnosisColumn; column < len(row); column++ {
			row[column] = drawBit(-1)
		}
		if publisher < colluderCount {
			row[diagnosisColumn] |= (row[firstSymptomColumn] | row[firstSymptomColumn+1]) & drawBit(0)
		}
	})
	_, deviations := Combine(publishers[0][0].Schema, computeVotes(publishers), colluderCount)
	for publisher, generators := range deviations {
		require.Equal(t, publisher < colluderCount, generators[0].IsOutlier, "%d: %+v", publisher, generators[0])
	}
	require.Equal(t, "c1", deviations[0][0].Column)
	value := deviations[0][0].Values[0]
	require.Equal(t, "c1 present", value.Class)
	require.Contains(t, []string{"c2 present", "c3 present"}, value.Description)
	require.Positive(t, value.LogOdds)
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
