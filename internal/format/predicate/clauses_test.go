package predicate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var clauseColumns = []Column{
	{Name: "a", Levels: []float64{0, 1}}, {Name: "b", Levels: []float64{0, 1}},
	{Name: "c", Levels: []float64{0, 1}}, {Name: "d", Levels: []float64{0, 1}},
}

func drawPredicate(random *rand.Rand, depth int) string {
	first, second := 'a'+random.Int32N(4), 'a'+random.Int32N(4)
	switch choice := random.IntN(6); {
	case depth == 0:
		return fmt.Sprintf([]string{
			"%c = %c", "%c < %c", "%c + %c IS NULL", "%c NOT BETWEEN 1 AND %c", "%c IN (0, %c)", "(%c) <> (%c)",
		}[choice], first, second)
	case choice == 0:
		return "not (" + drawPredicate(random, depth-1) + ")"
	default:
		return fmt.Sprintf([]string{"(%s and %s)", "(%s OR %s)"}[choice%2],
			drawPredicate(random, depth-1), drawPredicate(random, random.IntN(depth)))
	}
}

func TestConjunctionOfTheClausesEqualsThePredicate(t *testing.T) {
	const rowCount = 3 * 3 * 3 * 3
	cells := make([][]byte, len(clauseColumns))
	for row := range rowCount {
		for column, stride := range []int{1, 3, 9, 27} {
			cells[column] = append(cells[column], byte(row/stride%3))
		}
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		compiled, err := Compile(drawPredicate(random, random.IntN(9)), clauseColumns)
		require.NoError(t, err)
		truths := slices.Repeat([]Truth{True}, rowCount)
		for _, clause := range compiled.ListClauses() {
			for row, truth := range clause.Evaluate(cells, rowCount) {
				truths[row] = min(truths[row], truth)
			}
		}
		require.Equal(t, compiled.Evaluate(cells, rowCount), truths, compiled.String())
	}
}

func TestClausesKeepTheirOrderAndJoinEqualColumns(t *testing.T) {
	for text, expected := range map[string][][]int{
		"a >= b AND c = d AND a <= b + 1": {{0, 1}, {2, 3}},
		"a IS NULL OR (c = a AND b = a)":  {{0, 2}, {0, 1}},
		"NOT (a <> b OR b <> c)":          {{0, 1}, {1, 2}},
		"a BETWEEN b AND c":               {{0, 1, 2}},
		// The full normal form would have 2 to the power of 100 terms.
		strings.Repeat("(a = b AND c = d) OR ", 100) + "FALSE": {{0, 1, 2, 3}},
	} {
		compiled, err := Compile(text, clauseColumns)
		require.NoError(t, err)
		var columns [][]int
		for _, clause := range compiled.ListClauses() {
			columns = append(columns, clause.ListColumnIndexes())
		}
		require.Equal(t, expected, columns, text)
	}
}
