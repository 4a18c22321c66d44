package table

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	"cirrus.example/cirrus/internal/format/batch"
)

// The last column of wideSchema separates the members, whose codes are below minTypicalCode, from the typical publishers.
const separatingColumn, minTypicalCode = wideColumnCount, 10

// memberProfile holds the arguments of drawGeneratorRows for one member. isReversed negates the strongest effect.
type memberProfile struct {
	keptShare, noise float64
	isReversed       bool
}

// measureStratumSlopes fits a view of members and of six publishers with little noise. For each column but
// separatingColumn, it returns the slope of the log odds in the stratum's rows.
func measureStratumSlopes(t *testing.T, seed uint64, members ...memberProfile) []float64 {
	random := rand.New(rand.NewPCG(seed, 0))
	var publishers [][]*batch.Batch
	for publisher := range len(members) + 6 {
		profile, minCode := memberProfile{keptShare: 1, noise: 0.03}, minTypicalCode
		if publisher < len(members) {
			profile, minCode = members[publisher], 0
		}
		rows := drawGeneratorRows(random, profile.keptShare, profile.noise)
		for row := range rows.RowCount {
			rows.Columns[separatingColumn][row] = byte(minCode + random.IntN(minTypicalCode))
			if profile.isReversed {
				rows.Columns[1][row] = 19 - rows.Columns[1][row]
			}
		}
		publishers = append(publishers, []*batch.Batch{rows})
	}
	model := Fit(wideSchema, publishers, 1)
	require.Len(t, model.stored.Strata, 1)

	const rowCount = 50_000
	rows, probabilities := model.Render(nil, [32]byte{}, rowCount)
	var logits []float64
	inputs := make([][]float64, separatingColumn-1)
	for row, code := range rows.Columns[separatingColumn] {
		if code >= minTypicalCode {
			continue
		}
		logits = append(logits, math.Log(float64(probabilities[2*row+1]/probabilities[2*row])))
		for index := range inputs {
			inputs[index] = append(inputs[index], (float64(rows.Columns[1+index][row])-9.5)/9.5)
		}
	}
	slopes := make([]float64, len(inputs))
	for index := range slopes {
		_, slopes[index] = stat.LinearRegression(inputs[index], logits, nil, false)
	}
	return slopes
}

func TestStratumDoesNotFollowTheNoiseOrShrinkageOfItsMembers(t *testing.T) {
	for _, memberCount := range []int{2, 3, 5} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			members := slices.Repeat([]memberProfile{{keptShare: 0.6, noise: 0.35}}, memberCount)
			for index, slope := range measureStratumSlopes(t, uint64(memberCount), members...) {
				require.InDelta(t, computeTrueSlope(index), slope, 0.2, "column %d", 1+index)
			}
		})
	}
}

func TestNoisyStratumKeepsAnEffectThatExceedsItsNoise(t *testing.T) {
	member := memberProfile{keptShare: 0.9, noise: 0.2, isReversed: true}
	require.Less(t, measureStratumSlopes(t, 1, member, member)[0], -0.5)
}

func TestNoisyColluderCannotEraseTheEffectOfThreeMembers(t *testing.T) {
	member := memberProfile{keptShare: 1, noise: 0.03, isReversed: true}
	colluder := memberProfile{keptShare: 1, noise: 3, isReversed: true}
	require.Less(t, measureStratumSlopes(t, 1, member, member, member, colluder)[0], -0.5)
}
