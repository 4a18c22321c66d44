package table

import (
	"errors"
	"fmt"
	"math"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/numeric/bitset"
)

// summaryScorer is the memory of one call to MeasureSummary.
type summaryScorer struct {
	findingScorer
	rows countedRows
	// The remaining fields belong to the class in progress.
	class *classSummary
	// buckets holds the reference's risk bucket of each sampled row, and nextRow the first unread row.
	buckets       []uint16
	nextRow       int
	probabilities [bucketCount]float64
	neighbors     []tally
	// insideSet is the finding in progress, whose sample starts at insideRow.
	insideSet    sampledSet
	insideRow    int
	weightedRows []weightedRow
}

var summaryScorerPool bufferpool.Scratch[summaryScorer]

// MeasureSummary returns the statistics of ListReferenceChecks for the batch that Summarize encoded.
// It is safe for concurrent use.
func (r *Reference) MeasureSummary(encoded []byte) (check.Statistics, error) {
	s := summaryScorerPool.Get()
	defer summaryScorerPool.Put(s)
	decoded, err := r.decodeSummary(encoded, &s.rows)
	if err != nil {
		return nil, fmt.Errorf("summary of a batch of table %q is invalid: %w", r.schema.Name, err)
	}
	s.findingScorer = findingScorer{
		statistics: r.measureHistograms(&s.rows), rowCount: float64(s.rows.rowCount),
		choiceEvidence: computeChoiceEvidence(decoded.BinCount), classEvidence: computeClassEvidence(&s.rows),
		hasVersion6Rules: !r.hasVersion5Rules,
	}
	for index, class := range listScannedClasses(&s.rows) {
		s.classOdds, s.referenceShare = s.rows.computeOdds(class), r.groups[class].share
		s.scoreClass(&decoded.Classes[index], &r.groups[class], r.newExemption(&s.rows, class))
	}
	s.class = nil
	return s.statistics, nil
}

// decodeSummary validates encoded, and fills rows with its histograms.
func (r *Reference) decodeSummary(encoded []byte, rows *countedRows) (*summary, error) {
	// Format.Unmarshal would copy and parse the body twice.
	var record codec.Record[summary]
	if err := codec.Unmarshal(encoded, &record); err != nil {
		return nil, err
	}
	if format := (codec.Format{Name: record.Name, Version: record.Version}); format != summaryFormat {
		return nil, fmt.Errorf("it has the format %v; expected %v", format, summaryFormat)
	}
	decoded := &record.Body
	if decoded.Schema != r.released.Schema {
		return nil, errors.New("it has another schema")
	}
	if len(r.groups) != r.schema.ClassCount() {
		return nil, errors.New("the table has too many classes for a summary")
	}
	if err := rows.decodeCounts(r.schema, decoded.Counts); err != nil {
		return nil, err
	}
	if expected := len(listScannedClasses(rows)); len(decoded.Classes) != expected || decoded.BinCount < 2 {
		return nil, fmt.Errorf("it has %d searches over %d bins; expected %d over at least 2",
			len(decoded.Classes), decoded.BinCount, expected)
	}
	for index := range decoded.Classes {
		if !decoded.Classes[index].isValid(len(rows.features)) {
			return nil, fmt.Errorf("search %d is inconsistent", index)
		}
	}
	return decoded, nil
}

func (s *summaryScorer) scoreClass(class *classSummary, model *classModel, exempt *exemption) {
	s.class = class
	sampleSize := class.countSampledRows()
	s.buckets = resizeBuffer(s.buckets, sampleSize)
	clear(s.buckets)
	for feature := range model.weights {
		bitset.AddLookups(s.buckets, class.Codes[feature*sampleSize:][:sampleSize], &model.weights[feature])
	}
	scale := newBucketScale(s.buckets)
	for row, score := range s.buckets {
		s.buckets[row] = uint16(scale.findBucket(score))
	}
	s.fitRisks()
	for _, summarized := range class.Findings {
		s.insideSet = summarized.Sets[0]
		s.insideRow = s.nextRow
		f := finding{kind: summarized.Kind, direction: summarized.Direction, adjacentRatio: summarized.AdjacentRatio}
		f.inside = s.readTally(summarized.Sets[0], f.direction)
		s.neighbors = s.neighbors[:0]
		for _, set := range summarized.Sets[1:] {
			s.neighbors = append(s.neighbors, s.readTally(set, f.direction))
		}
		f.neighbors = s.neighbors
		f.conditionRowCount = s.rowCount
		for _, c := range summarized.Conditions {
			meanWeight, rowCount := s.averageWeights(c, model)
			f.allowance = max(f.allowance, computeAllowance(meanWeight, f.direction))
			f.conditionRowCount = min(f.conditionRowCount, rowCount)
		}
		s.scoreExemptFinding(&f, s, exempt, s.sampleInsideRows)
	}
}

// fitRisks regresses the search's probabilities on the reference's risk buckets. They vary far less
// than labels do, so a small sample of the batch suffices.
func (s *summaryScorer) fitRisks() {
	s.nextRow = s.class.AllRows.SampleSize
	var sums [2][bucketCount]float64
	for row, bucket := range s.buckets[:s.nextRow] {
		_, probability := s.class.getRisk(row)
		sums[0][bucket] += 1 - probability
		sums[1][bucket] += probability
	}
	var counts bucketCounts
	for side := range sums {
		for bucket, sum := range &sums[side] {
			counts[side][bucket] = uint32(math.Round(sum * s.rowCount / float64(s.nextRow)))
		}
	}
	s.probabilities = fitProbabilities(&counts)
	for bucket, probability := range &s.probabilities {
		s.probabilities[bucket] = unpackTally(packRow(0, probability), excess).expected
	}
}

// readTally consumes the sample of set. It corrects the search's exact expectation by the odds ratio
// between the reference and the search in that sample.
func (s *summaryScorer) readTally(set sampledSet, d direction) tally {
	t := tally{float64(set.RowCount), float64(set.HitCount), float64(set.Expected) / probabilityUnit}
	var searchSum, referenceSum float64
	for range set.SampleSize {
		_, probability := s.class.getRisk(s.nextRow)
		searchSum += probability
		referenceSum += s.probabilities[s.buckets[s.nextRow]]
		s.nextRow++
	}
	if sampleSize := float64(set.SampleSize); sampleSize > 0 {
		hitWeight := t.expected * referenceSum / searchSum
		missWeight := (t.rows - t.expected) * (sampleSize - referenceSum) / (sampleSize - searchSum)
		t.expected = t.rows * hitWeight / (hitWeight + missWeight)
	}
	return t.orientTally(d)
}

// averageWeights returns the mean of the reference's weights over the rows that have one of c's codes, and their number.
func (s *summaryScorer) averageWeights(c summarizedCondition, model *classModel) (mean, rowCount float64) {
	totals := &s.rows.totals[s.rows.features[c.Feature]]
	var weightSum float64
	for _, code := range c.Codes {
		weightSum += totals[code] * float64(model.allowanceWeights[c.Feature][code])
		rowCount += totals[code]
	}
	return weightSum / max(rowCount, 1), rowCount
}

// listInsideRows weights the sample so that it has the exact numbers of hits and misses.
func (s *summaryScorer) listInsideRows() []weightedRow {
	s.weightedRows = s.weightedRows[:0]
	var sampledCounts [2]float64
	for row := s.insideRow; row < s.insideRow+s.insideSet.SampleSize; row++ {
		isHit, _ := s.class.getRisk(row)
		sampledCounts[isHit]++
		probability := s.probabilities[s.buckets[row]]
		s.weightedRows = append(s.weightedRows, weightedRow{hit: float64(isHit), probability: probability})
	}
	exactCounts := [2]int{s.insideSet.RowCount - s.insideSet.HitCount, s.insideSet.HitCount}
	for index, row := range s.weightedRows {
		s.weightedRows[index].count = float64(exactCounts[int(row.hit)]) / sampledCounts[int(row.hit)]
	}
	return s.weightedRows
}

// sampleInsideRows returns the sampled rows of the finding in progress.
func (s *summaryScorer) sampleInsideRows() rowSample {
	sample := rowSample{columns: make([][]byte, len(s.rows.schema.Columns))}
	for feature, column := range s.rows.features {
		sample.columns[column] = s.class.Codes[feature*s.class.countSampledRows()+s.insideRow:][:s.insideSet.SampleSize]
	}
	for _, bucket := range s.buckets[s.insideRow:][:s.insideSet.SampleSize] {
		sample.probabilities = append(sample.probabilities, s.probabilities[bucket])
	}
	return sample
}
