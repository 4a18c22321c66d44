package table

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"

	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/numeric/bitset"
)

// See journal/table-screen-summaries.md.
const (
	// A summary holds every finding above strongScore times its check's floor. It also holds the best one
	// of each check, and the minFindingCount best above weakScore. With more than maxFindingCount for a class
	// there is no summary, so decoys cannot displace a trigger.
	strongScore, weakScore           = 0.5, 0.2
	minFindingCount, maxFindingCount = 2, 48
	// Honest batches have up to maxStrongSeedCount strong pairs. More may be decoys, which can hide a
	// trigger from one search, but seldom from those of a whole panel.
	maxStrongSeedCount = 4
	// The numbers of rows that are sampled from the batch, from a weak finding and from a strong one.
	// Each set of neighbors gets a quarter of its finding's.
	batchSampleSize, weakSampleSize, strongSampleSize = 192, 24, 128
)

// candidate is a finding that a summary may hold.
type candidate struct {
	kind          findingKind
	direction     direction
	adjacentRatio float64
	// conditions have no sets.
	conditions []condition
	// score is the finding's largest statistic, that of checkIndex, over its floor.
	score      float64
	checkIndex int
}

// summarizer searches a batch, and samples the rows of its best findings.
type summarizer struct {
	*subgroupSearch
	random *rand.Rand
	// cutoffs holds, for each check, a statistic that a further finding must exceed to be selected.
	cutoffs    [referenceCheckCount]float64
	candidates []candidate
	// sampledRows and risks belong to the class in progress.
	sampledRows []uint32
	risks       []byte
}

// Summarize searches b once, and returns the input of Reference.MeasureSummary. The publisher must not
// know seed. It returns nil if only Reference.Measure can score b.
func Summarize(b *batch.Batch, seed [32]byte) []byte {
	buffers := measurePool.Get()
	defer measurePool.Put(buffers)
	buffers.rows.countColumns(b.Schema, b.Columns, b.Schema.ClassCount())
	defer buffers.rows.releaseColumns()
	return summarizeRows(&buffers.rows, &buffers.search, seed)
}

func summarizeRows(rows *countedRows, search *subgroupSearch, seed [32]byte) []byte {
	// Each reference merges classes in its own way.
	if len(rows.classCounts) > searchBudget/len(rows.features) {
		return nil
	}
	s := &summarizer{subgroupSearch: search, random: rand.New(rand.NewChaCha8(seed))}
	s.chooseBins(rows)
	result := summary{Schema: rows.schema.Digest(), Counts: encodeCounts(rows), BinCount: len(s.featureOfSet)}
	for _, class := range listScannedClasses(rows) {
		s.candidates = s.candidates[:0]
		clear(s.cutoffs[:])
		s.indexRows(rows, class, s.fitBatchModel(rows, class), s.random.Float64())
		rows.ownRisks[class] = new(s.buckets)
		s.scanSubgroups(rows, class, make(check.Statistics, referenceCheckCount), false, s.addCandidate)
		selected := s.selectCandidates()
		if len(selected) > maxFindingCount || s.seeds.strongSeedCount > maxStrongSeedCount {
			return nil
		}
		result.Classes = append(result.Classes, s.summarizeClass(rows, selected))
	}
	record := codec.Record[summary]{Name: summaryFormat.Name, Version: summaryFormat.Version, Body: result}
	if encoded := codec.Marshal(record); len(encoded) <= screen.MaxSummarySize {
		return encoded
	}
	return nil
}

func (s *summarizer) addCandidate(f *finding) {
	// A bound is costly, and scoreFinding computes none that would not raise a statistic.
	copy(s.statistics, s.cutoffs[:])
	s.scoreFinding(f, s.subgroupSearch)
	for index, cutoff := range s.cutoffs {
		if s.statistics[index] == cutoff {
			s.statistics[index] = 0
		}
	}
	if score, checkIndex := s.statistics.ComputeScore(referenceFloors); score > 0 {
		s.cutoffs[checkIndex] = min(score, weakScore) * referenceFloors[checkIndex]
		s.candidates = append(s.candidates,
			candidate{f.kind, f.direction, f.adjacentRatio, slices.Clone(s.reportedConditions), score, checkIndex})
	}
}

func (s *summarizer) selectCandidates() (selected []candidate) {
	slices.SortFunc(s.candidates, func(a, b candidate) int { return cmp.Compare(b.score, a.score) })
	var selectedCounts [referenceCheckCount]int
	for _, c := range s.candidates {
		rank := selectedCounts[c.checkIndex]
		if rank == 0 || c.score > strongScore || (c.score > weakScore && rank < minFindingCount) {
			selectedCounts[c.checkIndex]++
			selected = append(selected, c)
		}
	}
	return selected
}

func (s *summarizer) summarizeClass(rows *countedRows, candidates []candidate) classSummary {
	s.sampledRows = s.sampledRows[:0]
	s.risks = nil
	result := classSummary{AllRows: s.sampleSet(s.occupied, batchSampleSize)}
	for _, c := range candidates {
		result.Findings = append(result.Findings, s.summarizeFinding(rows, c))
	}
	result.Risks = s.risks
	result.Codes = make([]byte, len(rows.features)*len(s.sampledRows))
	bitset.GatherCodes(result.Codes, rows.listFeatureColumns(), s.sampledRows)
	return result
}

func (s *summarizer) summarizeFinding(rows *countedRows, c candidate) summarizedFinding {
	result := summarizedFinding{Kind: c.kind, Direction: c.direction, AdjacentRatio: c.adjacentRatio}
	for index := range c.conditions {
		selected := &c.conditions[index]
		s.fillConditionSet(selected, s.conditionSets[index])
		codeCount := rows.countCodes(rows.features[selected.feature])
		codes := s.features[selected.feature].listCodes(selected.bins, codeCount)
		result.Conditions = append(result.Conditions, summarizedCondition{Feature: selected.feature, Codes: codes})
	}
	sampleSize := weakSampleSize
	if c.score > strongScore {
		sampleSize = strongSampleSize
	}
	s.selectSubgroup(c.conditions, -1)
	result.Sets = append(result.Sets, s.sampleSet(s.mask, sampleSize))
	if c.kind != subgroupFinding {
		return result
	}
	for index, failed := range c.conditions {
		s.selectSubgroup(c.conditions, index)
		for word, satisfied := range failed.set[:s.allRows.end] {
			s.mask[word] &^= satisfied
		}
		result.Sets = append(result.Sets, s.sampleSet(s.mask, sampleSize/4))
	}
	return result
}

// sampleSet appends up to sampleSize rows of set to the sample. They are evenly spaced in the order of
// label and risk, from an offset that the publisher cannot predict.
func (s *summarizer) sampleSet(set []uint64, sampleSize int) sampledSet {
	exact := unpackTally(s.tallyIntersection(set, set), excess)
	result := sampledSet{
		RowCount: int(exact.rows), HitCount: int(exact.hits), Expected: int(exact.expected * probabilityUnit),
		SampleSize: min(sampleSize, int(exact.rows)),
	}
	offset := s.random.IntN(max(result.RowCount, 1))
	word := 0
	skippedCount := 0
	for index := range result.SampleSize {
		rank := (index*result.RowCount + offset) / result.SampleSize
		for ; skippedCount+bits.OnesCount64(set[word]) <= rank; word++ {
			skippedCount += bits.OnesCount64(set[word])
		}
		remaining := set[word]
		for range rank - skippedCount {
			remaining &= remaining - 1
		}
		row := unpackTally(s.weights[word], excess)
		s.risks = binary.LittleEndian.AppendUint16(s.risks, uint16(row.expected*probabilityUnit)<<1|uint16(row.hits))
		s.sampledRows = append(s.sampledRows, s.rowOfBit[word*bitset.WordSize+bits.TrailingZeros64(remaining)])
	}
	return result
}
