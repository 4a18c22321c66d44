package training

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/site/state"
)

const (
	countDirectory = "fit-counts"
	// countShare is the part of the first artifact's budget that pays for noisyCounts.
	countShare = 0.01
	// A patient counts in the total and in their first maxCountedClassCount classes, which gives countSensitivity.
	maxCountedClassCount = 3
	countSensitivity     = 2
)

// noisyCounts holds the patients of a table's latest fit. It is differentially private, so the next input check may
// depend on it. Exact counts would let one patient change both sides of the comparison, in every later attempt.
type noisyCounts struct {
	PatientCount  int            `json:"patient_count"`
	CountsByClass map[string]int `json:"counts_by_class"`
	Sigma         float64        `json:"sigma"`
}

// countPatients returns the total, and then the count of each class.
func countPatients(data *dataset.Dataset) []int64 {
	counts := []int64{int64(data.PatientCount)}
	if data.Schema.LabelIndex() < 0 {
		return counts
	}
	counts = append(counts, make([]int64, data.Schema.ClassCount())...)
	countedClasses := make([][maxCountedClassCount]int16, data.PatientCount) // Each holds an index of counts, or 0.
	for row, label := range data.Labels() {
		counted, index := countedClasses[data.Patients[row]][:], int16(label)+1
		if free := slices.Index(counted, 0); free >= 0 && !slices.Contains(counted, index) {
			counted[free] = index
			counts[index]++
		}
	}
	return counts
}

func releaseCounts(data *dataset.Dataset, accountant *dp.Accountant) noisyCounts {
	noisy := accountant.ReleaseVector("patient counts", countPatients(data), countSensitivity, countShare)
	counts := noisyCounts{int(noisy.Values[0]), map[string]int{}, noisy.Sigma}
	for class, count := range noisy.Values[1:] {
		counts.CountsByClass[data.Schema.Columns[data.Schema.LabelIndex()].Values[class]] = int(count)
	}
	return counts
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
		return nil, fmt.Errorf(
			"read the previous fit's counts: %w; restore %s, or delete it to skip the comparison",
			err,
			getCountPath(site, table),
		)
	}
	return counts, nil
}
