package table

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/slowtest"
)

func TestLoadedVotesGiveTheSameModel(t *testing.T) {
	votes := computeVotes(drawPool(2)[:5])
	expected, _ := Combine(testSchema, votes, 1)
	for _, generators := range votes {
		var err error
		generators[0], err = LoadVote(testSchema, generators[0].Marshal())
		require.NoError(t, err)
	}
	actual, _ := Combine(testSchema, votes, 1)
	require.Equal(t, expected.Marshal(), actual.Marshal())

	_, err := LoadVote(flagSchema, votes[0][0].Marshal())
	require.ErrorContains(t, err, "schema")
	votes[0][0].shares[ageColumn][0]++
	_, err = LoadVote(testSchema, votes[0][0].Marshal())
	require.ErrorContains(t, err, "shares of column 1")
}

func TestOtherBatchesOfTheSameGeneratorsGiveNearlyTheSameLabels(t *testing.T) {
	slowtest.SkipIfShort(t)
	publishers := drawPool(0)
	first := Fit(testSchema, publishers[:30], 3)
	rows, expected := first.Render(nil, [32]byte{}, 5000)
	require.InDeltaSlice(t, expected, Fit(testSchema, publishers[30:], 3).PredictLabels(rows), 0.06)
}

func TestViewKeepsEffectsOfManyClasses(t *testing.T) {
	slowtest.SkipIfShort(t)
	const classCount = 40
	var values []string
	for class := range classCount {
		values = append(values, fmt.Sprint("code", class))
	}
	tableSchema := schema.MustParse(`{name: codes, kind: table, one_row_per_patient: true, label: code, columns: [
	  {name: code, type: category, values: [` + strings.Join(values, ", ") + `]}, {name: hint, type: category, values: [` +
		strings.Join(values, ", ") + `]}, {name: age, type: integer, min: 0, max: 99}]}`)
	random := rand.New(rand.NewPCG(1, 2))
	var publishers [][]*batch.Batch
	for range 10 {
		b := batch.New(tableSchema, 10_000)
		for row := range b.RowCount {
			b.Columns[1][row] = byte(random.IntN(classCount))
			b.Columns[2][row] = byte(random.IntN(100))
			b.Labels()[row] = []byte{b.Columns[1][row], byte(random.IntN(classCount))}[random.IntN(2)]
		}
		publishers = append(publishers, []*batch.Batch{b})
	}
	rows, probabilities := Fit(tableSchema, publishers, 1).Render(nil, [32]byte{}, 1000)
	for row, hint := range rows.Columns[1] {
		require.InDelta(t, 0.5+0.5/classCount, probabilities[row*classCount+int(hint)], 0.12)
	}
}

func TestSecondClassMayBeTheCommonOne(t *testing.T) {
	publishers := drawFlagPool(5, flagEffect{0.3, 1})
	for _, batches := range publishers {
		for row := range batches[0].Labels() {
			batches[0].Labels()[row] ^= 1
		}
	}
	rows := batch.New(flagSchema, 2)
	rows.Columns[1][1] = 1
	require.InDeltaSlice(
		t,
		[]float64{0.09, 0.91, 0.21, 0.79},
		Fit(flagSchema, publishers, 1).PredictLabels(rows),
		0.015,
	)
}

func TestDefaultBatchesCauseThreeVotes(t *testing.T) {
	votedRowCounts := []int{0}
	for rowCount := batch.DefaultRowCount; rowCount < 2*MaxVoteRowCount; rowCount += batch.DefaultRowCount {
		if NeedsNewVote(votedRowCounts[len(votedRowCounts)-1], rowCount) {
			votedRowCounts = append(votedRowCounts, rowCount)
		}
	}
	require.Equal(t, []int{0, 20_000, 80_000, MaxVoteRowCount}, votedRowCounts)
}
