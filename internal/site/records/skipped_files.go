package records

import (
	"errors"
	"slices"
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
	joins := joinCache{}
	for _, file := range files {
		in := file.input
		err := in.readPatientIDs(file.path, joins, func(block *source.Block, encoded *encodedBlock) {
			if in.mapping.PatientID == "" {
				anonymousCount += len(block.Lines) + len(block.Malformed)
			}
			for row, cell := range in.getCells(block, in.mapping.PatientID) {
				patientIDs[strings.Clone(in.parsePatientID(cell, in.getPatientFile(encoded, row)))] = struct{}{}
			}
		})
		if err != nil && !errors.Is(err, source.ErrEmptyFile) {
			return 0, file.cause
		}
	}
	delete(patientIDs, "")
	return len(patientIDs) + anonymousCount, nil
}

// readPatientIDs passes handleBlock the blocks of the file at path, with the patient ID if the mapping has one.
func (in *input) readPatientIDs(path string, joins joinCache, handleBlock func(*source.Block, *encodedBlock)) error {
	defer in.closeFiles()
	if err := in.openPatientFields(path); err != nil {
		return err
	}
	in.binaryKeys = &binaryKeyChecker{historiesByClass: map[keyClass]*keyHistory{}}
	if err := in.loadJoins(joins, issueLog{}); err != nil {
		return err
	}
	return in.files[0].ReadBlocks(listHeaderIndexes(in.files[0].fields), func(decode func() *source.Block) error {
		block := decode()
		encoded := newEncodedBlock(block)
		in.joinBlock(block, encoded)
		handleBlock(block, encoded)
		return nil
	})
}

// openPatientFields is openFiles for the patient ID alone or, if the file lacks it, the joins that may supply it.
func (in *input) openPatientFields(path string) error {
	in.fieldsByName = map[string]field{}
	var names []string
	if in.mapping.PatientID != "" {
		names = append(names, in.mapping.PatientID)
	}
	if _, err := in.addFile(path, in.getMainOptions(names), names); in.files != nil || len(in.mapping.Joins) == 0 {
		in.mapping.Joins = nil
		return err
	}
	for _, join := range in.mapping.Joins {
		if !slices.Contains(names, join.Key) {
			names = append(names, join.Key)
		}
	}
	unresolved, err := in.addFile(path, in.getMainOptions([]string{in.mapping.Joins[0].Key}), names)
	if err != nil {
		return err
	}
	for _, join := range in.mapping.Joins {
		if slices.Contains(unresolved, join.Key) {
			in.files = append(in.files, &inputFile{Table: &source.Table{}}) // Each join has its index in files.
		} else if unresolved, err = in.openJoin(join, unresolved); err != nil {
			return err
		}
	}
	if slices.Contains(unresolved, in.mapping.PatientID) {
		return &source.MissingColumnsError{Names: unresolved}
	}
	return nil
}
