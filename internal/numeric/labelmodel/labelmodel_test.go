package labelmodel

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batch/batchtest"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/softlabel"
	"cirrus.example/cirrus/test/slowtest"
)

var voteOptions = FitOptions{Ridge: 1, ScoreCount: 48, PairSD: 0.03}

// newTestSchema has the label, a flag, a category and numberCount numbers, in that order.
func newTestSchema(classCount, numberCount int) *schema.Schema {
	document := "name: t\nkind: table\none_row_per_patient: true\nlabel: y\ncolumns:\n" +
		"- {name: y, type: category, values: [" + strings.Join(strings.Split("abcdef"[:classCount], ""), ",") + "]}\n" +
		"- {name: flag, type: category, values: [a, b]}\n- {name: ward, type: category, values: [a, b, c, d, e]}\n"
	for index := range numberCount {
		document += fmt.Sprintf("- {name: n%d, type: integer, min: 0, max: 100}\n", index)
	}
	return schema.MustParse(document)
}

// computeTrueLogit has a rare flag, a category, a curve, a missing flag and an interaction.
func computeTrueLogit(columns [][]byte, row, class int) float64 {
	if class == 0 {
		return 0
	}
	first := (float64(columns[3][row]) - 50) / 25
	second := (float64(columns[4][row]) - 50) / 25
	logit := -2 + float64(columns[1][row]) + 0.4*first*second + 0.3*first*float64(3-2*class)
	if int(columns[2][row]) == class {
		logit += 0.7
	}
	if columns[5][row] > 100 {
		logit += 0.5
	}
	return logit
}

func drawTestRows(tableSchema *schema.Schema, rowCount int) *batch.Batch {
	random := rand.New(rand.NewPCG(1, uint64(rowCount)))
	rows := batch.New(tableSchema, rowCount)
	for row := range rowCount {
		if random.Float64() < 0.02 {
			rows.Columns[1][row] = 1
		}
		rows.Columns[2][row] = byte(random.IntN(5))
		for column := 3; column < len(rows.Columns); column++ {
			rows.Columns[column][row] = byte(random.IntN(51) + random.IntN(51))
			if column > 4 && column%2 == 1 && random.Float64() < 0.3 {
				rows.Columns[column][row] = 101
			}
		}
		best := math.Inf(-1)
		for class := range tableSchema.ClassCount() {
			if score := computeTrueLogit(rows.Columns, row, class) - math.Log(random.ExpFloat64()); score > best {
				best = score
				rows.Columns[0][row] = byte(class)
			}
		}
	}
	return rows
}

func fitTestModel(rows *batch.Batch) (*Basis, []Coefficients) {
	basis := NewBasis(rows.Schema, CountShares(rows.Schema, rows.Columns), 1.5)
	return basis, basis.Fit(rows.Columns, voteOptions)
}

func TestFitRecoversTrueLogits(t *testing.T) {
	for _, classCount := range []int{2, 4} {
		rows := drawTestRows(newTestSchema(classCount, 4), 100_000)
		basis, logits := fitTestModel(rows)
		predicted := basis.Compile(logits).ComputeLogits(rows.Columns)
		for class := 1; class < classCount; class++ {
			squaredError := 0.0
			for row := range rows.RowCount {
				logit := float64(predicted[row*classCount+class]-predicted[row*classCount]) / softlabel.LogitUnit
				squaredError += math.Pow(logit-computeTrueLogit(rows.Columns, row, class), 2)
			}
			// Without the interaction, the error would exceed 0.27.
			require.Less(t, math.Sqrt(squaredError/float64(rows.RowCount)), 0.16, "class %d of %d", class, classCount)
		}
	}
}

// computeFloatLogit follows the definition of Coefficients.
func computeFloatLogit(basis *Basis, coefficients Coefficients, columns [][]byte, row int) float64 {
	logit := coefficients.Intercept
	var inputs []float32
	for index, column := range basis.Columns {
		if index != basis.LabelIndex {
			logit += column.ComputeCodeLogits(coefficients.Cells)[columns[index][row]]
			inputs = append(inputs, column.Inputs.Row(int(columns[index][row]))...)
		}
	}
	pair := 0
	for first, second := range basis.IteratePairs() {
		logit += coefficients.Pairs[pair] * float64(inputs[first]*inputs[second])
		pair++
	}
	return logit
}

func TestStoredModelMatchesCoefficients(t *testing.T) {
	rows := drawTestRows(newTestSchema(2, 30), 1001)
	basis, logits := fitTestModel(rows)
	var model Model
	require.NoError(t, codec.Unmarshal(codec.Marshal(basis.Compile(logits)), &model))
	require.NoError(t, model.Validate(rows.Schema))
	predicted := model.ComputeLogits(rows.Columns)
	for row := range rows.RowCount {
		require.Zero(t, predicted[2*row])
		require.InDelta(
			t,
			computeFloatLogit(basis, logits[0], rows.Columns, row),
			float64(predicted[2*row+1])/softlabel.LogitUnit,
			0.04,
		)
	}
}

// Equality with int64 arithmetic shows that no float32 operation rounds, whatever its order.
// The numbers of columns give rows an odd and an even padding, and one or several panels.
func TestPairTermEqualsIntegerArithmetic(t *testing.T) {
	for _, numberCount := range []int{3, 4, 5, 30, 31} {
		rows := drawTestRows(newTestSchema(2, numberCount), 301)
		checkPairTerm(t, rows, false, (*rand.Rand).Float64)
		// These are sparse, and a few exceed a byte or a block.
		checkPairTerm(t, rows, true, func(random *rand.Rand) float64 {
			return 0.3 * math.Pow(2*random.Float64()-1, 61)
		})
	}
}

func checkPairTerm(t *testing.T, rows *batch.Batch, isCoarsened bool, drawWeight func(*rand.Rand) float64) {
	basis := NewBasis(rows.Schema, CountShares(rows.Schema, rows.Columns), 1)
	random := rand.New(rand.NewPCG(2, 2))
	coefficients := Coefficients{Cells: make([]float64, basis.CellCount)}
	for range basis.PairCount {
		coefficients.Pairs = append(coefficients.Pairs, drawWeight(random))
	}
	model := basis.Compile([]Coefficients{coefficients})
	shift := chooseProductShift(model.boundInputs(), model.boundProducts(model.Logits[0].Pairs))
	if isCoarsened {
		model.CoarsenPairs()
		shift = 0
	}
	logit := model.Logits[0]
	require.Equal(t, isCoarsened, logit.IsExact)
	predicted := model.ComputeLogits(rows.Columns)
	if isCoarsened {
		require.InDeltaSlice(t, basis.Compile([]Coefficients{coefficients}).ComputeLogits(rows.Columns), predicted, 8)
	}
	for row := range rows.RowCount {
		var inputs []int64
		for column, columnInputs := range model.Inputs {
			for _, input := range columnInputs {
				inputs = append(inputs, int64(input[rows.Columns[column][row]]))
			}
		}
		products := make([]int64, len(inputs))
		pair := 0
		for first, second := range basis.IteratePairs() {
			products[second] += inputs[first] * int64(logit.Pairs[pair])
			pair++
		}
		sum := int64(0)
		for input, product := range products {
			sum += inputs[input] * int64(math.RoundToEven(math.Ldexp(float64(product), -shift)))
		}
		require.Equal(
			t,
			sum<<shift*softlabel.LogitUnit/(InputUnit*InputUnit<<logit.PairExponent),
			int64(predicted[2*row+1]),
		)
	}
}

func TestMatchPrevalences(t *testing.T) {
	for _, prevalences := range [][]float64{{0.995, 0.005}, {0.1, 0.9}, {0.1, 0.6, 0, 0.3}} {
		rows := drawTestRows(newTestSchema(len(prevalences), 3), 5000)
		basis, logits := fitTestModel(rows)
		model := basis.Compile(logits)
		model.MatchPrevalences(rows.Columns, prevalences)
		means := make([]float64, len(prevalences))
		for index, probability := range softlabel.ComputeProbabilities(model.ComputeLogits(rows.Columns), len(means)) {
			means[index%len(means)] += float64(probability) / float64(rows.RowCount)
		}
		for class, expected := range prevalences {
			require.InDelta(t, expected, means[class], 0.01*expected+1e-6)
		}
	}
}

func TestFitIsFiniteOnExtremeBatches(t *testing.T) {
	slowtest.SkipIfShort(t)
	random := rand.New(rand.NewPCG(3, 3))
	for range 12 {
		tableSchema := batchtest.DrawSchema(random, schema.KindTable, 4)
		rows := batchtest.DrawBatch(random, tableSchema, batchtest.ChooseValue(random, 1, 70, 500))
		basis := NewBasis(
			tableSchema,
			CountShares(tableSchema, batchtest.DrawBatch(random, tableSchema, 100).Columns),
			1.5,
		)
		logits := basis.Fit(rows.Columns, voteOptions)
		for _, logit := range logits {
			for _, value := range append(append(logit.Cells, logit.Pairs...), logit.Intercept) {
				require.Less(t, math.Abs(value), 1e3)
			}
		}
		model := basis.Compile(logits)
		require.NoError(t, model.Validate(tableSchema))
		require.Len(t, model.ComputeLogits(rows.Columns), rows.RowCount*tableSchema.ClassCount())
	}
}

func TestValidateRejectsCorruptModels(t *testing.T) {
	rows := drawTestRows(newTestSchema(2, 30), 500)
	basis, logits := fitTestModel(rows)
	for name, corrupt := range map[string]func(*Model){
		"logit count": func(m *Model) { m.Logits = nil },
		"input codes": func(m *Model) { m.Inputs[3][0] = make([]int16, 300) },
		"label input": func(m *Model) { m.Inputs[0] = [][]int16{{}} },
		"large input": func(m *Model) { m.Inputs[3][0][0] = math.MinInt16 },
		"logit codes": func(m *Model) { m.Logits[0].Codes[2] = nil },
		"pair count":  func(m *Model) { m.Logits[0].Pairs = m.Logits[0].Pairs[1:] },
		"exponent":    func(m *Model) { m.Logits[0].PairExponent = -1 },
		"large pairs": func(m *Model) {
			for index := range m.Logits[0].Pairs {
				m.Logits[0].Pairs[index] = math.MaxInt16
			}
		},
	} {
		model := basis.Compile(logits)
		corrupt(model)
		require.Error(t, model.Validate(rows.Schema), name)
	}
}

func BenchmarkFit(b *testing.B) {
	rows := drawTestRows(newTestSchema(2, 33), 100_000)
	for b.Loop() {
		fitTestModel(rows)
	}
}

func BenchmarkComputeLogits(b *testing.B) {
	rows := drawTestRows(newTestSchema(2, 29), batch.DefaultRowCount)
	basis, logits := fitTestModel(rows)
	model := basis.Compile(logits)
	for b.Loop() {
		model.ComputeLogits(rows.Columns)
	}
}
