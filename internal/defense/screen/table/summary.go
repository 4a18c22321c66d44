package table

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/binning"
)

var summaryFormat = codec.Format{Name: "table summary", Version: 1}

// summary is what a validator needs to score a batch without its rows.
type summary struct {
	_      struct{} `cbor:",toarray"`
	Schema digest.Digest
	// Counts holds a varint for each feature, class and code, in that order of nesting.
	Counts codec.BorrowedBytes
	// BinCount is the number of bins among which the search chose.
	BinCount int
	// Classes follows the order of listScannedClasses.
	Classes []classSummary
}

// classSummary holds the result of the search for one class.
type classSummary struct {
	_ struct{} `cbor:",toarray"`
	// Codes holds the sampled rows, feature after feature. They are those of AllRows, and then those
	// of each set of each finding.
	Codes codec.BorrowedBytes
	// Risks holds 16 little-endian bits for each sampled row: its probability under the search's
	// reference, in units of 1/probabilityUnit, above one bit that is set if the row has the class.
	Risks    []byte
	AllRows  sampledSet
	Findings []summarizedFinding
}

// sampledSet is a set of rows: its exact tally, and the size of a systematic sample in the order of
// label and risk.
type sampledSet struct {
	_                  struct{} `cbor:",toarray"`
	RowCount, HitCount int
	// Expected is the sum of the rows' probabilities, in units of 1/probabilityUnit.
	Expected   int
	SampleSize int
}

type summarizedFinding struct {
	_             struct{} `cbor:",toarray"`
	Kind          findingKind
	Direction     direction
	AdjacentRatio float64
	Conditions    []summarizedCondition
	// Sets holds the finding's rows and then, for a subgroupFinding, each condition's neighbors.
	Sets []sampledSet
}

// summarizedCondition holds the codes of the bins that a condition overlaps.
type summarizedCondition struct {
	_       struct{} `cbor:",toarray"`
	Feature int
	Codes   []byte
}

func encodeCounts(rows *countedRows) (encoded []byte) {
	encoded = make([]byte, 0, 256*len(rows.features)*len(rows.classCounts))
	for _, column := range rows.features {
		for class := range rows.classCounts {
			for _, count := range rows.getCounts(column, class)[:rows.countCodes(column)] {
				encoded = binary.AppendUvarint(encoded, uint64(count))
			}
		}
	}
	return encoded
}

// decodeCounts fills r with the histograms of a summary. It then has no columns.
func (r *countedRows) decodeCounts(tableSchema *schema.Schema, encoded []byte) error {
	r.resetCounts(tableSchema, tableSchema.ClassCount())
	for feature, column := range r.features {
		totals := &r.totals[column]
		for class := range r.classCounts {
			counts := r.getCounts(column, class)
			clear(counts[r.countCodes(column):])
			size, rowCount := decodeHistogram(counts[:r.countCodes(column)], totals, encoded)
			if size == 0 {
				return errors.New("a count is missing or too large")
			}
			encoded = encoded[size:]
			if feature == 0 {
				r.classCounts[class] = rowCount
				r.rowCount += rowCount
			} else if rowCount != r.classCounts[class] {
				return fmt.Errorf("class %d has both %d and %d rows", class, r.classCounts[class], rowCount)
			}
		}
	}
	if r.rowCount < 1 || r.rowCount > batch.MaxRowCount {
		return fmt.Errorf("it has %d rows; expected 1 to %d", r.rowCount, batch.MaxRowCount)
	}
	return nil
}

// decodeHistogram fills counts and adds them to totals. It returns their encoded size, which is 0 if they are
// invalid, and their sum.
func decodeHistogram(counts []uint32, totals *binning.Histogram, encoded []byte) (size, sum int) {
	for code := range counts {
		if uint(size) >= uint(len(encoded)) {
			return 0, 0
		}
		count := int(encoded[size])
		size++
		// Most counts have one byte. The loop has no call, which would keep its variables in memory.
		for shift := 7; count >= 1<<shift; shift += 7 {
			if shift > 14 || size == len(encoded) {
				return 0, 0
			}
			count += (int(encoded[size]) - 1) << shift
			size++
		}
		counts[code] = uint32(count)
		totals[byte(code)] += float64(count)
		sum += count
	}
	return size, sum
}

func (c *classSummary) countSampledRows() int { return len(c.Risks) / 2 }

func (c *classSummary) getRisk(row int) (isHit int, probability float64) {
	packed := int(binary.LittleEndian.Uint16(c.Risks[2*row:]))
	return packed & 1, float64(min(max(packed>>1, 1), probabilityUnit-1)) / probabilityUnit
}

// isValid reports whether scoring c stays within its slices and gives finite statistics.
func (c *classSummary) isValid(featureCount int) bool {
	if !c.AllRows.isValid() || c.AllRows.SampleSize == 0 {
		return false
	}
	sampleSize := c.AllRows.SampleSize
	for _, f := range c.Findings {
		if !f.isValid(featureCount) {
			return false
		}
		for _, set := range f.Sets {
			sampleSize += set.SampleSize
		}
	}
	return len(c.Risks) == 2*sampleSize && len(c.Codes) == featureCount*sampleSize
}

func (f *summarizedFinding) isValid(featureCount int) bool {
	isShapeValid := len(f.Conditions) == 1 && len(f.Sets) == 1
	if f.Kind == subgroupFinding {
		isShapeValid = len(f.Conditions) >= 2 && len(f.Conditions) <= maxConditionCount &&
			len(f.Sets) == 1+len(f.Conditions)
	}
	isKindValid := f.Kind >= 0 && f.Kind < findingKindCount && (f.Direction == excess || f.Direction == deficit)
	isRatioValid := f.AdjacentRatio >= 0 && f.AdjacentRatio < math.MaxInt64
	if !isShapeValid || !isKindValid || !isRatioValid {
		return false
	}
	for _, c := range f.Conditions {
		if c.Feature < 0 || c.Feature >= featureCount {
			return false
		}
	}
	for _, set := range f.Sets {
		if !set.isValid() {
			return false
		}
	}
	return true
}

func (s sampledSet) isValid() bool {
	return min(s.HitCount, s.Expected, s.SampleSize) >= 0 && s.RowCount <= batch.MaxRowCount &&
		max(s.HitCount, s.SampleSize) <= s.RowCount && s.Expected <= s.RowCount*probabilityUnit
}
