// Package table is the consensus view of a table: a Bayesian network draws new rows, and a
// logistic model labels them. Both are built only from statistics that are computed per publisher
// and then combined robustly, so no published row reaches the reader. See docs/screening.md.
package table

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/codec"
	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/generator/table/sampler"
	"cirrus.example/cirrus/internal/schema"
)

const (
	// logitUnit is the fixed-point value of one unit of log-odds.
	logitUnit = 256
	// maxLogitGap bounds how far a class's logit lies below the largest, so no probability is zero.
	maxLogitGap = 16 * logitUnit
)

var modelFormat = codec.Format{Name: "table consensus", Version: 1}

// exponentials[gap] is 2^24 exp(-gap/logitUnit). Integer arithmetic makes it equal on every CPU.
var exponentials = func() (table [maxLogitGap + 1]uint32) {
	const ratio = 4278222805 // 2^32 exp(-1/logitUnit)
	value := uint64(1 << 32)
	for gap := range table {
		table[gap] = uint32(value >> 8)
		value = (value*ratio + 1<<31) >> 32
	}
	return table
}()

// cellMap assigns each row to a cell: the sum over i of Offsets[i][the code in Columns[i]].
type cellMap struct {
	Columns []int       `json:"columns"`
	Offsets [][256]byte `json:"offsets"`
}

func (m *cellMap) findCells(cells []byte, columns [][]byte) {
	clear(cells)
	for index, column := range m.Columns {
		offsets := &m.Offsets[index]
		for row, code := range columns[column][:len(cells)] {
			cells[row] += offsets[code]
		}
	}
}

// storedTerm is one summand of the label model.
type storedTerm struct {
	Cells cellMap `json:"cells"`
	// Logits[class][cell] is in units of 1/logitUnit. An empty list stands for zeros.
	Logits [][]int16 `json:"logits"`
}

// storedModel holds only integers, so that rendering does not depend on the CPU.
type storedModel struct {
	Schema  digest.Digest   `json:"schema"`
	Network sampler.Network `json:"network"`
	// Outputs[column] is the variable of Network that holds the column's codes.
	Outputs    []int        `json:"outputs"`
	Terms      []storedTerm `json:"terms"`
	Intercepts []int16      `json:"intercepts"`
}

// Model is a fitted consensus view. It is immutable.
type Model struct {
	schema *schema.Schema
	stored storedModel
}

// Marshal encodes the model for Load.
func (m *Model) Marshal() []byte { return modelFormat.Marshal(m.stored) }

// Load decodes a model that was fitted for tableSchema.
func Load(tableSchema *schema.Schema, encoded []byte) (*Model, error) {
	model := &Model{schema: tableSchema}
	if err := modelFormat.Unmarshal(encoded, &model.stored); err != nil {
		return nil, err
	}
	if err := model.validateShape(); err != nil {
		return nil, fmt.Errorf("consensus model of table %q: %w", tableSchema.Name, err)
	}
	return model, nil
}

func (m *Model) validateShape() error {
	stored, columnCount, classCount := &m.stored, len(m.schema.Columns), m.schema.ClassCount()
	if stored.Schema != m.schema.Digest() {
		return errors.New("it was fitted for another schema")
	}
	if len(stored.Outputs) != columnCount || !areIndexes(stored.Outputs, len(stored.Network)) || len(stored.Intercepts) != classCount {
		return errors.New("its outputs or intercepts do not match the schema")
	}
	for index, term := range stored.Terms {
		if !areIndexes(term.Cells.Columns, columnCount) || len(term.Cells.Offsets) != len(term.Cells.Columns) || len(term.Logits) != classCount {
			return fmt.Errorf("term %d does not match the schema", index)
		}
	}
	return stored.Network.Validate()
}

func areIndexes(indexes []int, length int) bool {
	return !slices.ContainsFunc(indexes, func(index int) bool { return index < 0 || index >= length })
}

// Render draws rowCount rows, and returns them with each row's class probabilities.
func (m *Model) Render(_ *batch.Batch, seed [32]byte, rowCount int) (*batch.Batch, []float32) {
	rows, classCount := m.drawFeatures(seed, rowCount), m.schema.ClassCount()
	weights := m.computeClassWeights(m.sumTerms(rows))
	random := rand.NewChaCha8(sha256.Sum256(append(seed[:], "consensus labels"...)))
	for row := range rows.Labels() {
		rowWeights := weights[row*classCount:][:classCount]
		draw, class := uint32(random.Uint64()>>32*uint64(sumWeights(rowWeights))>>32), 0
		for ; draw >= rowWeights[class]; class++ {
			draw -= rowWeights[class]
		}
		rows.Labels()[row] = byte(class)
	}
	return rows, normalizeWeights(weights, classCount)
}

// PredictLabels returns the class probabilities of any rows, in the layout of Render.
func (m *Model) PredictLabels(rows *batch.Batch) []float32 {
	return normalizeWeights(m.computeClassWeights(m.sumTerms(rows)), m.schema.ClassCount())
}

// drawFeatures returns rows whose labels are provisional: the network's counts are easier to bias
// than the label model.
func (m *Model) drawFeatures(seed [32]byte, rowCount int) *batch.Batch {
	rows := batch.New(m.schema, rowCount)
	m.stored.Network.Sample(seed, m.stored.Outputs, rows.Columns)
	return rows
}

// sumTerms returns the row-major logits, without the intercepts.
func (m *Model) sumTerms(rows *batch.Batch) []int32 {
	classCount := m.schema.ClassCount()
	logits, cells := make([]int32, rows.RowCount*classCount), make([]byte, rows.RowCount)
	for _, term := range m.stored.Terms {
		term.Cells.findCells(cells, rows.Columns)
		for class, cellLogits := range term.Logits {
			var padded [256]int16
			if copy(padded[:], cellLogits) == 0 {
				continue
			}
			for row, cell := range cells {
				logits[row*classCount+class] += int32(padded[cell])
			}
		}
	}
	return logits
}

// computeClassWeights adds the intercepts and exponentiates. A row's weights sum within a uint32.
func (m *Model) computeClassWeights(logits []int32) []uint32 {
	intercepts, weights := m.stored.Intercepts, make([]uint32, 0, len(logits))
	for row := range slices.Chunk(logits, len(intercepts)) {
		largest := row[0] + int32(intercepts[0])
		for class, logit := range row {
			largest = max(largest, logit+int32(intercepts[class]))
		}
		for class, logit := range row {
			weights = append(weights, exponentials[min(largest-logit-int32(intercepts[class]), maxLogitGap)])
		}
	}
	return weights
}

func sumWeights(weights []uint32) (sum uint32) {
	for _, weight := range weights {
		sum += weight
	}
	return sum
}

// normalizeWeights uses only conversion and division, which IEEE 754 defines exactly.
func normalizeWeights(weights []uint32, classCount int) []float32 {
	probabilities := make([]float32, 0, len(weights))
	for row := range slices.Chunk(weights, classCount) {
		sum := float64(sumWeights(row))
		for _, weight := range row {
			probabilities = append(probabilities, float32(float64(weight)/sum))
		}
	}
	return probabilities
}
