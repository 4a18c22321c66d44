package chain

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSearchEqualsTheLookupForEveryCell(t *testing.T) {
	if searchFeatures == nil {
		t.Skip("the processor lacks AVX-512")
	}
	random := rand.New(rand.NewPCG(2, 2))
	for trial := range 100 {
		step, lastCell := Step{CutPoints: make([]int16, []int{254, random.IntN(255)}[trial%2])}, missingCell
		for index := range step.CutPoints {
			step.CutPoints[index] = int16(random.Uint32()) >> (trial % 11)
		}
		slices.Sort(step.CutPoints)
		if trial%7 == 0 {
			step.Levels, lastCell = []byte{0}, 255
		}
		for range 2 * random.IntN(pairsPerLookup+1) {
			values := make([]byte, len(step.CutPoints)+2)
			for code := range values {
				values[code] = byte(random.Uint32())
			}
			step.Features = append(step.Features, values)
		}
		p := newProgram(&step, 0)
		for start := 0; start <= lastCell; start += groupRowCount {
			var cells vector
			for row := range cells {
				cells[row] = int16(min(start+row, lastCell))
			}
			var codes [2][groupRowCount]byte
			var pairs [2][pairsPerLookup]vector
			lookUpFeaturesPortable(&codes[0], &pairs[0], &cells, p.cellCodes, &p.featureTables[0])
			searchFeatures(&codes[1], &pairs[1][0], &cells, p.cellTree, p.pairTables)
			require.Equal(t, codes[0], codes[1])
			require.Equal(t, pairs[0], pairs[1])
		}
	}
}
