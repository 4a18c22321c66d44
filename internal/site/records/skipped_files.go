package records

import (
	"errors"
	"strings"

	"cirrus.example/cirrus/internal/site/records/source"
)

// skippedFile is one of several input files, whose header does not fit the mapping.
type skippedFile struct {
	input *input
	path  string
	cause error
}

// countSkippedPatients returns the number of patients in files. The error is the cause of a file whose patients
// are unknown, which is damaged or no part of the export.
func countSkippedPatients(files []skippedFile) (int, error) {
	patientIDs := map[string]struct{}{}
	anonymousCount := 0
	for _, file := range files {
		err := file.input.readPatientIDs(file.path, func(block *source.Block, table *source.Table) {
			if len(block.Columns) == 0 {
				anonymousCount += len(block.Lines) + len(block.Malformed)
				return
			}
			for _, cell := range block.Columns[0] {
				patientIDs[strings.Clone(file.input.parsePatientID(cell, table))] = struct{}{}
			}
		})
		if err != nil && !errors.Is(err, source.ErrEmptyFile) {
			return 0, file.cause
		}
	}
	delete(patientIDs, "")
	return len(patientIDs) + anonymousCount, nil
}

// readPatientIDs passes handleBlock the blocks of the file at path, with the patient ID as their only
// column if the mapping has one.
func (in *input) readPatientIDs(path string, handleBlock func(*source.Block, *source.Table)) error {
	var names []string
	if in.mapping.PatientID != "" {
		names = append(names, in.mapping.PatientID)
	}
	table, err := source.Open(path, in.getMainOptions(names))
	if err != nil {
		return err
	}
	defer table.Close()
	var fields []int
	for _, name := range names {
		fields = append(fields, table.Header.Find(name)[0])
	}
	return table.ReadBlocks(fields, func(decode func() *source.Block) error {
		handleBlock(decode(), table)
		return nil
	})
}
