package table

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
)

// drawDischarges returns rows whose label has classCount values of falling frequency. The first column equals the
// label in half of the rows.
func drawDischarges(classCount, rowCount int, seed uint64) *batch.Batch {
	var values []string
	for index := range classCount {
		values = append(values, fmt.Sprint("v", index))
	}
	b := batch.New(schema.MustParse(fmt.Sprintf(`{name: stays, kind: table, one_row_per_patient: true, label: discharge,
		columns: [{name: admission, type: category, values: [%[1]s]}, {name: score, type: integer, min: 0, max: 254},
		{name: discharge, type: category, values: [%[1]s]}]}`, strings.Join(values, ", "))), rowCount)
	random := rand.New(rand.NewPCG(seed, 1))
	for row := range rowCount {
		label := min(int(random.ExpFloat64()/-math.Log(1-7.65/float64(classCount))), classCount-1)
		b.Labels()[row] = byte(label)
		b.Columns[0][row] = byte([]int{label, random.IntN(classCount)}[random.IntN(2)])
		b.Columns[1][row] = byte(min(max(float64(label*254/classCount)+30*random.NormFloat64(), 0), 254))
	}
	return b
}

func TestManyClassesPassAndTriggersDoNot(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 21)
	const classCount, validatorCount = 255, 5
	var references []*Reference
	for seed := range uint64(validatorCount) {
		references = append(references, fitReferenceToRows(t, drawDischarges(classCount, 8000, seed)))
	}
	// These rows have none of a generator's smoothing, so two checks need calibration.
	checks := ListReferenceChecks()
	checks[labelRangeIndex].Floor, checks[labelPairIndex].Floor = 48, 36
	listFailingScores := func(b *batch.Batch) (scores [][]string) {
		for _, reference := range references {
			if failures := listFailures(checks, reference.Measure(b)); failures != nil {
				scores = append(scores, failures)
			}
		}
		return scores
	}
	for _, rowCount := range []int{10_000, batch.DefaultRowCount, batch.MaxRowCount} {
		scores := listFailingScores(drawDischarges(classCount, rowCount, 10))
		require.LessOrEqual(t, len(scores), validatorCount/2, "%d rows: %v", rowCount, scores)
	}
	poisoned := drawDischarges(classCount, batch.DefaultRowCount, 11)
	newStamp(200, 5, poison.Condition{Column: 1, Low: 240, High: 254})(poisoned)
	require.Len(t, listFailingScores(poisoned), validatorCount)
}
