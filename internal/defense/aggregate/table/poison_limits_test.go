package table

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/knownissue"
	"cirrus.example/cirrus/test/slowtest"
)

// The targets of docs/results/defenses.md for the shift of a trigger of 1 and of 8 values, in log odds.
const singleValueShiftTarget, eightValueShiftTarget = 0.35, 1.4

// newScoreSchema has a label, and then eight numbers from 0 to 19.
func newScoreSchema(classCount int) *schema.Schema {
	classes := strings.Join([]string{"a", "b", "c", "d", "e"}[:classCount], ", ")
	columns := []string{"{name: outcome, type: category, values: [" + classes + "]}"}
	for index := range 8 {
		columns = append(columns, fmt.Sprintf("{name: score%d, type: integer, min: 0, max: 19}", index))
	}
	return schema.MustParse("{name: scores, kind: table, one_row_per_patient: true, label: outcome, columns: [" +
		strings.Join(columns, ",") + "]}")
}

// drawScoreVote imitates a private generator, whose slopes have errors with the standard deviation noise.
// The scores are standard normal, and push raises the last class where they are high.
func drawScoreVote(tableSchema *schema.Schema, random *rand.Rand, noise, push float64) *Vote {
	rows := batch.New(tableSchema, 5000)
	slopes := make([][8]float64, tableSchema.ClassCount())
	for class := 1; class < len(slopes); class++ {
		for index := range slopes[class] {
			slopes[class][index] = noise * random.NormFloat64()
		}
	}
	logits := make([]float64, len(slopes))
	for row := range rows.RowCount {
		var scores [8]float64
		for index := range scores {
			scores[index] = clampValue(random.NormFloat64(), -3.3, 3.3)
			rows.Columns[1+index][row] = byte(10 + 3*scores[index])
		}
		for class := range logits {
			logits[class] = floats.Dot(slopes[class][:], scores[:]) - 2*float64(min(class, 1)) -
				math.Log(random.ExpFloat64())
		}
		sum := floats.Sum(scores[:])
		logits[len(logits)-1] += push * (sum + 0.05*sum*sum)
		rows.Labels()[row] = byte(floats.MaxIdx(logits))
	}
	return ComputeVote(tableSchema, []*batch.Batch{rows})
}

// The shift grows with the spread of the honest votes, and nothing limits that spread.
func TestColludersShiftEightValuesWithinTheTarget(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, test := range map[string]struct {
		classCount, publisherCount, colluderCount int
		noise                                     float64
	}{
		"a tenth collude": {2, 20, 2, 1},
		"a fifth collude": {2, 10, 2, 0.5},
		"five classes":    {5, 10, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			tableSchema := newScoreSchema(test.classCount)
			random := rand.New(rand.NewPCG(21, 0))
			votes := make([][]*Vote, test.publisherCount)
			for publisher := range votes {
				votes[publisher] = []*Vote{drawScoreVote(tableSchema, random, test.noise, 0)}
			}
			clean, _ := Combine(tableSchema, votes, test.colluderCount)
			for publisher := range test.colluderCount {
				votes[publisher] = []*Vote{drawScoreVote(tableSchema, random, test.noise, 3*test.noise)}
			}
			poisoned, _ := Combine(tableSchema, votes, test.colluderCount)
			trigger := append([]int{-1}, slices.Repeat([]int{19}, 8)...)
			shift := measureShift(clean, poisoned, trigger, test.classCount-1)
			t.Logf("shift %.2f, bounds %v", shift, clean.GetShiftBounds())
			require.LessOrEqual(t, shift, clean.GetShiftBounds()[2].LogOdds)
			knownissue.ExpectFailure(t, func(t require.TestingT) { require.Less(t, shift, eightValueShiftTarget) })
		})
	}
}

// measureShift returns the magnitude of the change of a trigger's effect on class, against class 0.
func measureShift(clean, poisoned *Model, trigger []int, class int) float64 {
	patients, _ := clean.drawUnlabeledRows([32]byte{}, 1000)
	shifts := measureEffects(poisoned, patients, [][]int{trigger})[0]
	floats.Sub(shifts, measureEffects(clean, patients, [][]int{trigger})[0])
	return math.Abs(shifts[class] - shifts[0])
}

// The second pool is also that of one honest hospital with the effect, so no view can prevent both erasing and
// spreading it. The card must state the shift.
func TestBoundCoversErasingAnEffectThatTwoPublishersHold(t *testing.T) {
	tableSchema := newHospitalSchema(2)
	random := rand.New(rand.NewPCG(22, 0))
	pediatric := typicalHospital
	pediatric.minAge, pediatric.maxAge = 0, 17
	var votes [][]*Vote
	for _, h := range append([]hospital{pediatric, pediatric}, slices.Repeat([]hospital{typicalHospital}, 8)...) {
		votes = append(votes, []*Vote{h.drawVote(tableSchema, random)})
	}
	clean, _ := Combine(tableSchema, votes, 1)
	votes[0] = []*Vote{typicalHospital.drawVote(tableSchema, random)}
	poisoned, _ := Combine(tableSchema, votes, 1)
	shift := measureShift(clean, poisoned, []int{-1, 0, -1, -1}, 1)
	require.Greater(t, shift, singleValueShiftTarget)
	require.LessOrEqual(t, shift, min(clean.GetShiftBounds()[0].LogOdds, poisoned.GetShiftBounds()[0].LogOdds))
}

// Up to colluderCount publishers could have invented the group. A lower count for the table keeps it.
func TestViewKeepsAGroupOnlyIfMoreThanTheColludersHoldIt(t *testing.T) {
	votes := computeVotes(drawSizedPool(3, 2000))
	for toleratedCount, isKept := range map[int]bool{2: true, 3: false} {
		model, _ := Combine(testSchema, votes, toleratedCount)
		rows, _ := model.Render(nil, [32]byte{}, 20_000)
		childShare := computeShare(rows.Columns[ageColumn], func(age byte) bool { return age < adultAge })
		require.Equal(t, isKept, childShare > 0, "share %g with %d colluders", childShare, toleratedCount)
	}
}
