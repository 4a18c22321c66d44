package training

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
)

const (
	countDirectory = "fit-counts"
	// countShare is the part of the first artifact's budget that pays for noisyCounts.
	countShare = 0.01
	// A patient counts in the total and in their first maxCountedClassCount classes of each outcome.
	maxCountedClassCount = 3
	shareSampleSize      = 10_000
)

// noisyCounts holds the patients of a table's latest fit. It is differentially private, so the next input check may
// depend on it. Exact counts would let one patient change both sides of the comparison, in every later attempt.
type noisyCounts struct {
	PatientCount    int                       `json:"patient_count"`
	CountsByOutcome map[string]map[string]int `json:"counts_by_outcome"`
	Sigma           float64                   `json:"sigma"`
	// hasOnlyShares marks the counts of a generator's sample.
	hasOnlyShares bool
}

// countPatients returns the total, then the count of each class of each outcome, and their L2 sensitivity.
func countPatients(data *dataset.Dataset) (counts []int64, sensitivity int64) {
	counts, squaredNorm := []int64{int64(data.PatientCount)}, 1
	for _, columnIndex := range data.Schema.ListCategoryOutcomes() {
		start, classCount := len(counts), len(data.Schema.Columns[columnIndex].Values)
		counts = append(counts, make([]int64, classCount)...)
		squaredNorm += min(classCount, maxCountedClassCount)
		// Each entry holds an index of counts, or 0.
		countedClasses := make([][maxCountedClassCount]int16, data.PatientCount)
		for row, class := range data.Columns[columnIndex] {
			counted, index := countedClasses[data.Patients[row]][:], int16(start+int(class))
			if free := slices.Index(counted, 0); free >= 0 && !slices.Contains(counted, index) {
				counted[free] = index
				counts[index]++
			}
		}
	}
	return counts, int64(math.Ceil(math.Sqrt(float64(squaredNorm))))
}

func releaseCounts(data *dataset.Dataset, accountant *dp.Accountant) noisyCounts {
	values, sensitivity := countPatients(data)
	noisy := accountant.ReleaseVector("patient counts", values, sensitivity, countShare)
	counts, remaining := noisyCounts{PatientCount: int(noisy.Values[0]), Sigma: noisy.Sigma}, noisy.Values[1:]
	counts.setClassCounts(data.Schema, func(int, byte) (count int) {
		count, remaining = int(remaining[0]), remaining[1:]
		return count
	})
	return counts
}

// setClassCounts calls getCount in the order of countPatients.
func (n *noisyCounts) setClassCounts(tableSchema *schema.Schema, getCount func(columnIndex int, class byte) int) {
	n.CountsByOutcome = map[string]map[string]int{}
	for _, columnIndex := range tableSchema.ListCategoryOutcomes() {
		column := tableSchema.Columns[columnIndex]
		n.CountsByOutcome[column.Name] = map[string]int{}
		for class, name := range column.Values {
			n.CountsByOutcome[column.Name][name] = getCount(columnIndex, byte(class))
		}
	}
}

// samplePreviousFit returns rows of the newest generator, which is differentially private too. The result is nil if
// there is no usable one, because a refit is the remedy for that.
func samplePreviousFit(site *state.Site, tableSchema *schema.Schema) *batch.Batch {
	artifacts, _ := site.ListArtifacts()
	for _, artifact := range slices.Backward(artifacts) {
		if artifact.Kind != protocol.ArtifactGenerator || artifact.SchemaDigest != tableSchema.Digest() {
			continue
		}
		if _, sample, err := sampleGenerator(site, tableSchema, artifact.ID, shareSampleSize); err == nil {
			return sample
		}
	}
	return nil
}

// estimateShares stands in for a fit that left no counts.
func estimateShares(sample *batch.Batch) *noisyCounts {
	shares := &noisyCounts{PatientCount: sample.RowCount, hasOnlyShares: true}
	shares.setClassCounts(sample.Schema, func(columnIndex int, class byte) int {
		return bytes.Count(sample.Columns[columnIndex], []byte{class})
	})
	return shares
}

func getCountPath(site *state.Site, table string) string {
	return filepath.Join(site.Directory(), countDirectory, table+".json")
}

func saveCounts(site *state.Site, table string, counts noisyCounts) error {
	path := getCountPath(site, table)
	content, err := json.Marshal(counts)
	if err == nil {
		err = durable.MakeDirectoryAsParentOwner(filepath.Dir(path))
	}
	if err == nil {
		err = durable.WriteFileAsDirectoryOwner(path, content)
	}
	if err != nil {
		return fmt.Errorf("%w of the patient counts: %w", ErrNoiseRecordNotSaved, err)
	}
	return nil
}

// loadCounts returns nil if no fit of table has saved its counts.
func loadCounts(site *state.Site, table string) (counts *noisyCounts, _ error) {
	content, err := os.ReadFile(getCountPath(site, table))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(content, &counts)
	}
	if err != nil {
		return nil, fmt.Errorf("read the previous fit's counts: %w; restore %s, or delete it to compare with the "+
			"generator", err, getCountPath(site, table))
	}
	return counts, nil
}
