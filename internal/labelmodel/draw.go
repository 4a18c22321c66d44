package labelmodel

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/consensus/softlabel"
	"cirrus.example/cirrus/internal/linalg"
)

const (
	// maxTabulatedLogit is where softlabel's probabilities stop changing.
	maxTabulatedLogit = 16 * softlabel.LogitUnit
	// drawSliceSize rows of every column fit in the first-level cache.
	drawSliceSize = 8 * ChunkSize
	// pairTailShare of the rows has its pair terms clamped at each end by LimitPairs.
	pairTailShare = 0.002
)

// getThresholds returns 2^31 times the probability of class 1, for each logit from -maxTabulatedLogit on.
var getThresholds = sync.OnceValue(func() *[2*maxTabulatedLogit + 1]uint32 {
	var thresholds [2*maxTabulatedLogit + 1]uint32
	for index := range thresholds {
		probabilities := softlabel.ComputeProbabilities([]int32{0, int32(index - maxTabulatedLogit)}, 2)
		thresholds[index] = uint32(probabilities[1] * (1 << 31))
	}
	return &thresholds
})

// LimitPairs clamps the pair terms of a model of two classes to their range in nearly all of the given
// rows, which lets DrawLabels skip them in most rows. It must precede every other use of the model.
func (m *Model) LimitPairs(columns [][]byte) {
	if len(m.Logits) > 1 || len(m.Logits[0].Pairs) == 0 {
		return
	}
	logit := &m.Logits[0]
	pairModel := Model{
		Inputs: m.Inputs,
		Logits: []Logit{{Codes: make([][]int16, len(columns)), Pairs: logit.Pairs, PairExponent: logit.PairExponent}},
	}
	var terms []float64
	for row := range slices.Chunk(pairModel.ComputeLogits(columns), 2) {
		terms = append(terms, float64(row[1]))
	}
	slices.Sort(terms)
	tailCount := int(pairTailShare * float64(len(terms)))
	logit.PairRange = &[2]int16{quantizeValue(terms[tailCount]), quantizeValue(terms[len(terms)-1-tailCount])}
}

// DrawLabels samples each row's label from the softmax of ComputeLogits. labels may be the label's
// element of columns. Equal arguments give equal labels on every processor.
func (m *Model) DrawLabels(labels []byte, columns [][]byte, seed [32]byte) {
	if len(m.Logits) > 1 {
		softlabel.DrawLabels(labels, m.ComputeLogits(columns), len(m.Logits), seed)
		return
	}
	m.prepareOnce.Do(m.prepareEvaluator)
	d := &binaryDraw{
		inputs: &m.evaluator.inputs, tables: &m.evaluator.logits[0], intercept: int32(m.Logits[0].Intercept),
		thresholds: getThresholds(), inputBuffer: m.evaluator.inputs.newBuffer(),
		random: rand.NewChaCha8(sha256.Sum256(append(seed[:], "binary labels"...))),
	}
	d.productBuffer = linalg.NewMatrix(ChunkSize, d.inputBuffer.ColumnCount)
	for start := 0; start < len(labels); start += drawSliceSize {
		d.drawSlice(labels[start:min(start+drawSliceSize, len(labels))], columns, start)
	}
}

// binaryDraw holds the state of DrawLabels for two classes.
type binaryDraw struct {
	inputs     *inputTable
	tables     *logitTables
	intercept  int32
	thresholds *[2*maxTabulatedLogit + 1]uint32
	random     *rand.ChaCha8

	inputBuffer, productBuffer linalg.Matrix
	sums                       [drawSliceSize]int32
	draws                      [drawSliceSize]uint32
	undecidedRows              [drawSliceSize]uint16
}

// computeLabel returns 1 if the 31 bits of draw are below the threshold of logit, without a branch.
func (d *binaryDraw) computeLabel(draw uint32, logit int32) byte {
	return byte((draw - d.thresholds[min(max(logit+d.intercept, -maxTabulatedLogit), maxTabulatedLogit)+maxTabulatedLogit]) >> 31)
}

// drawSlice computes the pair terms only for the rows whose label differs between the ends of their range.
func (d *binaryDraw) drawSlice(labels []byte, columns [][]byte, start int) {
	d.tables.sumCodes(d.sums[:len(labels)], columns, start)
	for row := 0; row < len(labels); row += 2 {
		bits := d.random.Uint64()
		d.draws[row] = uint32(bits >> 33)
		d.draws[row+1] = uint32(bits) >> 1
	}
	undecidedCount := 0
	for row := range labels {
		labels[row] = d.computeLabel(d.draws[row], d.sums[row]+d.tables.minPairLogit)
		d.undecidedRows[undecidedCount] = uint16(row)
		undecidedCount += int(labels[row] ^ d.computeLabel(d.draws[row], d.sums[row]+d.tables.maxPairLogit))
	}
	for rows := range slices.Chunk(d.undecidedRows[:undecidedCount], ChunkSize) {
		var pairLogits [ChunkSize]int32
		inputs := d.inputs.gatherSelectedInputs(d.inputBuffer, columns, start, rows)
		d.tables.addPairs(pairLogits[:len(rows)], inputs, d.productBuffer.SliceRows(0, len(rows)))
		for index, row := range rows {
			labels[row] = d.computeLabel(d.draws[row], d.sums[row]+pairLogits[index])
		}
	}
}
