package table

import (
	"cirrus.example/cirrus/internal/numeric/bitset"
)

// bucketCount is the resolution at which rows are sorted by risk.
const bucketCount = 64

// riskOrder sorts rows by membership of one class, then by the reference's risk score. The 64
// rows of a bitset word then share their label and nearly share their probability, so a single
// multiplication of a population count tallies all of them. The last words of a set repeat a
// sample of the rows; see appendSample.
type riskOrder struct {
	// rowOfBit is the row that each bit of a set stands for, and zero for padding.
	rowOfBit []uint32
	// weights[word] is the tally of one row of that word.
	weights []uint64
	// occupied is the set of bits that hold a row.
	occupied []uint64
	// allRows and sampleSides are the parts of a set.
	allRows     wordRange
	sampleSides [2]wordRange
	// sampleOdds is the expected odds of the class in any part of the sample.
	sampleOdds float64
	scores     []uint16
	buckets    bucketCounts
}

// wordRange is the words [start, end) of a set.
type wordRange struct{ start, end int }

// bucketCounts holds the number of rows in each risk bucket: outside the class, then inside it.
type bucketCounts [2][bucketCount]uint32

// bucketScale divides the range of some risk scores into bucketCount equal parts.
type bucketScale struct{ lowest, factor int }

func newBucketScale(scores []uint16) bucketScale {
	lowest, highest := bitset.FindBounds(scores)
	return bucketScale{int(lowest), (bucketCount<<16 - 1) / (int(highest-lowest) + 1)}
}

func (s bucketScale) findBucket(score uint16) int { return (int(score) - s.lowest) * s.factor >> 16 }

// countBuckets sets scores to each row's risk bucket.
func (o *riskOrder) countBuckets(rows *countedRows, class int, model *classModel) (counts bucketCounts) {
	o.scores = resizeBuffer(o.scores, len(rows.labels))
	clear(o.scores)
	scores, labels := o.scores, rows.labels[:len(o.scores)]
	for feature, column := range rows.features {
		bitset.AddLookups(scores, rows.columns[column], &model.weights[feature])
	}
	scale := newBucketScale(scores)
	var sideOfLabel [256]byte
	sideOfLabel[class] = 1
	for row, score := range scores {
		bucket := scale.findBucket(score)
		scores[row] = uint16(bucket)
		counts[sideOfLabel[labels[row]]][bucket]++
	}
	return counts
}

func (o *riskOrder) sortRows(rows *countedRows, class int, model *classModel) {
	o.buckets = o.countBuckets(rows, class, model)
	scores, labels := o.scores, rows.labels[:len(o.scores)]
	var sideOfLabel [256]byte
	sideOfLabel[class] = 1
	next := o.assignWords(&o.buckets, len(labels))
	o.rowOfBit = resizeBuffer(o.rowOfBit, len(o.occupied)*bitset.WordSize)
	clear(o.rowOfBit)
	for row, bucket := range scores {
		position := &next[sideOfLabel[labels[row]]][bucket]
		o.rowOfBit[*position] = uint32(row)
		*position++
	}
}

// assignWords sets weights and occupied, and returns the first position of each bucket.
func (o *riskOrder) assignWords(counts *bucketCounts, rowCount int) (starts bucketCounts) {
	const wordSize = bitset.WordSize
	wordCount := bitset.ComputeWordCount(rowCount + wordSize)
	o.weights, o.occupied = resizeBuffer(o.weights, wordCount), resizeBuffer(o.occupied, wordCount)
	clear(o.weights)
	clear(o.occupied)
	probabilities := fitProbabilities(counts)
	position := uint32(0)
	for side := range counts {
		sum := 0.0
		for bucket, remaining := range counts[side] {
			starts[side][bucket] = position
			for remaining > 0 {
				word := position / wordSize
				offset := position % wordSize
				if offset == 0 {
					sum = 0
				}
				length := min(remaining, wordSize-offset)
				sum += float64(length) * probabilities[bucket]
				o.weights[word] = packRow(side, sum/float64(offset+length))
				o.occupied[word] = 1<<(offset+length) - 1
				position = position + length
				remaining = remaining - length
			}
		}
		position = (position + wordSize - 1) / wordSize * wordSize
	}
	return starts
}
