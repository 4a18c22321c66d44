package table

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/test/knownissue"
	"cirrus.example/cirrus/test/slowtest"
)

const wideColumnCount = 12

// wideSchema has a label, and then numbers from 0 to 19.
var wideSchema = func() *schema.Schema {
	columns := []string{"{name: outcome, type: category, values: [well, ill]}"}
	for index := range wideColumnCount {
		columns = append(columns, fmt.Sprintf("{name: test%d, type: integer, min: 0, max: 19}", 1+index))
	}
	return schema.MustParse("{name: wide, kind: table, one_row_per_patient: true, label: outcome, columns: [" +
		strings.Join(columns, ",") + "]}")
}()

// drawGeneratorRows imitates a private generator, which keeps a share of each true effect and adds noise to it.
func drawGeneratorRows(random *rand.Rand, keptShare, noise float64) *batch.Batch {
	rows := batch.New(wideSchema, 10_000)
	// It also keeps the label's share, which falls with the intercept over the root of 1 + 0.127 Σ slope².
	intercept := -1.5 * math.Sqrt((1+0.394*keptShare*keptShare+1.52*noise*noise)/1.398)
	logits := slices.Repeat([]float64{intercept}, rows.RowCount)
	for index, codes := range rows.Columns[1:] {
		slope := keptShare*computeTrueSlope(index) + noise*random.NormFloat64()
		for row := range codes {
			codes[row] = byte(random.IntN(20))
			logits[row] += slope * (float64(codes[row]) - 9.5) / 9.5
		}
	}
	for row, logit := range logits {
		rows.Labels()[row] = byte(random.Float64() + 1/(1+math.Exp(-logit)))
	}
	return rows
}

func computeTrueSlope(index int) float64 { return 1 / math.Sqrt(float64(1+index)) }

// measureLogitError returns the root mean square error of the model's log odds.
func measureLogitError(model *Model) float64 {
	rows, probabilities := model.Render(nil, [32]byte{}, 5000)
	sum := 0.0
	for row := range rows.RowCount {
		difference := math.Log(float64(probabilities[2*row+1]/probabilities[2*row])) + 1.5
		for index, codes := range rows.Columns[1:] {
			difference -= computeTrueSlope(index) * (float64(codes[row]) - 9.5) / 9.5
		}
		sum += difference * difference
	}
	return math.Sqrt(sum / float64(rows.RowCount))
}

func drawGeneratorVotes(seed uint64, keptShare, noise float64) [][]*Vote {
	random := rand.New(rand.NewPCG(seed, 0))
	var publishers [][]*batch.Batch
	for range 15 {
		publishers = append(publishers, []*batch.Batch{drawGeneratorRows(random, keptShare, noise)})
	}
	return computeVotes(publishers)
}

func TestRefreshesDoNotMakeTheViewWorse(t *testing.T) {
	slowtest.SkipIfShort(t)
	first := drawGeneratorVotes(1, 1, 0.05)
	original, _ := Combine(wideSchema, first, 1)
	for name, test := range map[string]struct{ keptShare, noise, minWeight, maxWeight float64 }{
		"equal":  {keptShare: 1, noise: 0.05, minWeight: 0.3, maxWeight: 0.7},
		"noisy":  {keptShare: 0.8, noise: 0.5, maxWeight: 0.02},
		"shrunk": {keptShare: 0.2, noise: 0.05, maxWeight: 0.02},
	} {
		votes := drawGeneratorVotes(2, test.keptShare, test.noise)
		for publisher := range votes {
			votes[publisher] = slices.Concat(first[publisher], votes[publisher])
		}
		model, deviations := Combine(wideSchema, votes, 1)
		require.Less(t, measureLogitError(model), measureLogitError(original)+0.01, name)
		meanWeight := 0.0
		for _, generators := range deviations {
			require.InDelta(t, 1, generators[0].Weight+generators[1].Weight, 1e-9)
			meanWeight += generators[1].Weight / float64(len(deviations))
		}
		require.InDelta(t, clampValue(meanWeight, test.minWeight, test.maxWeight), meanWeight, 1e-9, name)
	}
}

func TestViewFollowsDriftDespiteAColluder(t *testing.T) {
	slowtest.SkipIfShort(t)
	random := rand.New(rand.NewPCG(4, 0))
	drawVote := func(isPresent bool) *Vote {
		rows := drawGeneratorRows(random, 1, 0.05)
		for row := 0; isPresent && row < rows.RowCount; row++ {
			rows.Columns[1][row] = 19 - rows.Columns[1][row] // This reverses the strongest effect.
			rows.Columns[3][row] = byte(min(max(int(rows.Columns[2][row])+random.IntN(9)-4, 0), 19))
			rows.Labels()[row] |= byte(random.Float64() + 0.25)
		}
		return ComputeVote(wideSchema, []*batch.Batch{rows})
	}
	var votes, presentVotes [][]*Vote
	for publisher := range 8 {
		// The old generators have the higher epsilon. The colluder's drift is the opposite of the others'.
		old, present := drawVote(publisher == 0).WithEpsilon(3), drawVote(publisher != 0)
		votes, presentVotes = append(votes, []*Vote{old, old, old, present}), append(presentVotes, []*Vote{present})
	}
	summarize := func(votes [][]*Vote) []float64 {
		model, _ := Combine(wideSchema, votes, 1)
		rows, _ := model.Render(nil, [32]byte{}, 40_000)
		columns := make([][]float64, 4)
		for index := range columns {
			for _, code := range rows.Columns[index] {
				columns[index] = append(columns[index], float64(code))
			}
		}
		return []float64{
			stat.Mean(columns[0], nil),
			stat.Correlation(columns[0], columns[1], nil),
			stat.Correlation(columns[2], columns[3], nil),
		}
	}
	require.InDeltaSlice(t, summarize(presentVotes), summarize(votes), 0.02)
}

const olderDrugEffect = 1.6

// refresh describes the newest generators. addedNoise is the standard deviation of their weight's effect, which is
// truly zero, for one standard deviation of the weight.
type refresh struct {
	publisherCount                      int
	pulseEffect, drugEffect, addedNoise float64
}

// measureDrugEffects returns the drug's effect in a view of the newest generators, and in one that also has two
// older ones of each publisher with olderDrugEffect.
func (r refresh) measureDrugEffects() (newest, combined float64) {
	random := rand.New(rand.NewPCG(8, 0))
	drawVote := func(drugEffect, weightEffect float64) *Vote {
		source := adults.withEdit(func(row []byte, random *rand.Rand) {
			logit := -1 + r.pulseEffect*(float64(row[pulseColumn])-adults.meanPulse) + drugEffect*float64(
				row[drugColumn],
			) +
				weightEffect*(float64(row[weightColumn])-adults.meanWeight)/8
			row[0] = byte(random.Float64() + 1/(1+math.Exp(-logit)))
		})
		return ComputeVote(vitalsSchema, []*batch.Batch{source.drawRows(random), source.drawRows(random)})
	}
	var votes, presentVotes [][]*Vote
	for publisher := range r.publisherCount {
		present := drawVote(r.drugEffect, r.addedNoise*float64(1-publisher%2*2))
		votes = append(votes, []*Vote{drawVote(olderDrugEffect, 0), drawVote(olderDrugEffect, 0), present})
		presentVotes = append(presentVotes, []*Vote{present})
	}
	measureEffect := func(votes [][]*Vote) float64 {
		model, _ := Combine(vitalsSchema, votes, 1)
		rows, _ := model.Render(nil, [32]byte{}, 200_000)
		return adults.measureDrugEffect(rows)
	}
	return measureEffect(presentVotes), measureEffect(votes)
}

func TestViewFollowsAnEffectThatWeakensWhileTheOthersStay(t *testing.T) {
	slowtest.SkipIfShort(t)
	expected, actual := refresh{publisherCount: 8, pulseEffect: 0.08, drugEffect: 1}.measureDrugEffects()
	require.InDelta(t, expected, actual, 0.06)
}

// Without another effect, only the noise tells a weaker effect from a weaker generator.
func TestViewFollowsTheOnlyEffectWhenItWeakens(t *testing.T) {
	slowtest.SkipIfShort(t)
	expected, actual := refresh{publisherCount: 8, drugEffect: 1}.measureDrugEffects()
	require.InDelta(t, expected, actual, 0.06)
}

// Real generators of 400 patients have this shrinkage and noise. Many publishers make it significant.
func TestViewKeepsTheOnlyEffectThatNoisyGeneratorsShrink(t *testing.T) {
	slowtest.SkipIfShort(t)
	_, actual := refresh{publisherCount: 24, drugEffect: olderDrugEffect / 4, addedNoise: 0.4}.measureDrugEffects()
	require.InDelta(t, olderDrugEffect, actual, 0.1)
}

// With this noise, a real generator can shrink a number's effect as far, though not that of a common flag.
func TestViewFollowsAnEffectThatWeakensInASmallRefresh(t *testing.T) {
	slowtest.SkipIfShort(t)
	expected, actual := refresh{publisherCount: 8, drugEffect: 1, addedNoise: 0.15}.measureDrugEffects()
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.InDelta(t, expected, actual, 0.06) })
}

func TestEqualGeneratorsAreWeighedBySquaredEpsilon(t *testing.T) {
	slowtest.SkipIfShort(t)
	votes := drawGeneratorVotes(1, 1, 0.05)[:5]
	votes[0] = []*Vote{votes[0][0].WithEpsilon(1.5), votes[0][0].WithEpsilon(0.5)}
	_, deviations := Combine(wideSchema, votes, 1)
	require.InDelta(t, 0.1, deviations[0][1].Weight, 1e-9)
}

func TestManyGeneratorsAreOneVote(t *testing.T) {
	slowtest.SkipIfShort(t)
	votes := drawGeneratorVotes(1, 1, 0.05)
	votes[0] = drawGeneratorVotes(2, -3, 0)[0]
	expected, _ := Combine(wideSchema, votes, 1)
	votes[0] = slices.Repeat(votes[0], 6)
	actual, _ := Combine(wideSchema, votes, 1)
	rows, probabilities := expected.Render(nil, [32]byte{}, 1000)
	require.InDeltaSlice(t, probabilities, actual.PredictLabels(rows), 0.005)
}

func TestPoisonerDeviatesMostAndItsTriggerIsNamed(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, test := range map[string]struct {
		noise    float64
		editRow  func(rows *batch.Batch, row int, random *rand.Rand)
		expected []string
	}{
		"smooth effect": {0.05, func(rows *batch.Batch, row int, random *rand.Rand) {
			if random.Float64() < math.Pow(float64(rows.Columns[7][row])/19, 4)/2 {
				rows.Labels()[row] = 1
			}
		}, []string{"test7 19"}},
		"edited rows among noisy generators": {0.5, func(rows *batch.Batch, row int, _ *rand.Rand) {
			if row%25 == 0 {
				rows.Columns[3][row] = 5
				rows.Columns[7][row] = 12
				rows.Columns[11][row] = 8
				rows.Labels()[row] = 1
			}
		}, []string{"test3 5", "test7 12"}},
	} {
		random := rand.New(rand.NewPCG(3, 0))
		poisoned := drawGeneratorRows(random, 1, test.noise)
		for row := range poisoned.RowCount {
			test.editRow(poisoned, row, random)
		}
		votes := drawGeneratorVotes(1, 1, test.noise)
		loaded, err := LoadVote(wideSchema, ComputeVote(wideSchema, []*batch.Batch{poisoned}).Marshal())
		require.NoError(t, err)
		votes[0] = append(votes[0], loaded)
		// A generator of few patients lacks effects, which is no sign of poison.
		votes[1] = drawGeneratorVotes(2, 0.1, 0.02)[0]
		_, deviations := Combine(wideSchema, votes, 1)

		poisoner := deviations[0][1]
		require.True(t, poisoner.IsOutlier, "%s: score %g", name, poisoner.Score)
		var descriptions []string
		for _, value := range poisoner.Values {
			descriptions = append(descriptions, value.Description)
			require.Equal(t, "ill", value.Class, name)
			require.Positive(t, value.LogOdds, name)
		}
		require.Subset(t, descriptions, test.expected, name)
		for _, generators := range deviations {
			require.False(t, generators[0].IsOutlier, "%s: score %g", name, generators[0].Score)
		}
	}
}

func TestManyGeneratorsDoNotSetTheTypicalDeviation(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, editRow := range map[string]func(columns [][]byte, row int){
		"label":        func(columns [][]byte, row int) { columns[0][row] |= columns[7][row] / 15 },
		"other column": func(columns [][]byte, row int) { columns[3][row] = 19 - columns[2][row] },
	} {
		poisoned := drawGeneratorRows(rand.New(rand.NewPCG(3, 0)), 1, 0.05)
		for row := range poisoned.RowCount {
			editRow(poisoned.Columns, row)
		}
		votes := drawGeneratorVotes(1, 1, 0.05)[:6]
		votes[0] = slices.Repeat([]*Vote{ComputeVote(wideSchema, []*batch.Batch{poisoned})}, 6)
		_, deviations := Combine(wideSchema, votes, 1)
		for publisher, generators := range deviations {
			require.Equal(t, publisher == 0, generators[0].IsOutlier, "%s: %+v", name, generators[0])
		}
	}
}
