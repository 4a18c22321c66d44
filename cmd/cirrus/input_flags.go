package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/site/records"
)

const readProgressLabel = "Reading the records"

// inputFlags holds the flags of the commands that read patient records.
type inputFlags struct {
	inputPatterns []string
	mappingPath   string
}

func (f *inputFlags) addInputFlags(command *cobra.Command) {
	command.Flags().StringArrayVar(&f.inputPatterns, "input", nil,
		"`FILE` of records: CSV, Parquet, .xlsx, FHIR .ndjson, .npz or a CSV manifest of images; for several, "+
			"repeat it, or give a pattern or a Parquet directory")
	command.Flags().StringVar(&f.mappingPath, "mapping", "",
		"YAML file that maps the input's names, codes and units to the schema")
	cli.RequireFlags(command, "input")
	// A shell expands an unquoted pattern into one value of --input and further arguments.
	command.Args = func(command *cobra.Command, arguments []string) error {
		for _, argument := range arguments {
			if _, err := os.Stat(argument); err != nil || f.inputPatterns == nil {
				return fmt.Errorf("unexpected argument %q; expected only flags, and further files after --input",
					argument)
			}
		}
		f.inputPatterns = append(f.inputPatterns, arguments...)
		return nil
	}
}

func (f *inputFlags) loadMapping() (records.Mapping, error) {
	if f.mappingPath == "" {
		return records.Mapping{}, nil
	}
	return records.LoadMapping(f.mappingPath)
}

func readRecords(
	tableSchema *schema.Schema, patterns []string, mapping records.Mapping,
) (*dataset.Dataset, *records.Report, error) {
	paths, err := mapping.ListFiles(patterns)
	if err != nil {
		return nil, nil, err
	}
	defer cli.StartProgress(readProgressLabel, -1).Finish()
	return records.ReadFiles(tableSchema, paths, records.Options{Mapping: mapping})
}

func summarizeInput(input *records.Report) string {
	return fmt.Sprintf("Read %d rows of %d patients; dropped %d. Cells: %d unreadable, %d unknown, %d out of range.",
		input.RowCount, input.PatientCount, input.DroppedRowCount, input.UnreadableCellCount, input.UnknownCellCount,
		input.ClampedCellCount)
}
