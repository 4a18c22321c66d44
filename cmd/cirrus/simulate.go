package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/schema"
)

const maxSimulatedPatientCount = 10_000_000

func newSimulateCommand() *cobra.Command {
	var extract simulator.Extract
	var table, outputPath string
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Write the records of a fictional hospital",
		Long: "Write the records of a fictional hospital, and beside them the table's schema as TABLE.schema.yaml.\n" +
			"Each --site has its own population. Another --seed gives other patients of the same population.",
		Example: "  cirrus simulate --output labs.csv\n  cirrus simulate --table scans --site 3 --patients 20000 --output scans.npz",
		PreRun:  cli.RestoreSignals,
		RunE: func(command *cobra.Command, _ []string) error {
			extract.Schema = map[string]*schema.Schema{
				"labs": simulator.LabSchema(), "scans": simulator.ScanSchema(), "stays": simulator.CourseSchema(),
			}[table]
			if extract.Schema == nil {
				return cli.NewUsageError("--table is %q; expected labs, scans or stays", table)
			}
			if extract.PatientCount < 1 || extract.PatientCount > maxSimulatedPatientCount || extract.SiteIndex < 0 {
				return cli.NewUsageError(
					"--patients must be 1 to %d, and --site must not be negative",
					maxSimulatedPatientCount,
				)
			}
			if err := writeExtract(extract, outputPath); err != nil {
				return err
			}
			schemaPath, err := writeSimulatedSchema(extract.Schema, filepath.Dir(outputPath))
			if err != nil {
				return err
			}
			return cli.PrintReport(
				command,
				map[string]string{"records": outputPath, "schema": schemaPath},
				func(text *cli.Text) {
					text.AddLine(
						"Wrote %d simulated patients to %s, and their schema to %s.",
						extract.PatientCount,
						outputPath,
						schemaPath,
					)
				},
			)
		},
	}
	flags := command.Flags()
	flags.StringVar(&table, "table", "labs", "labs, scans, or stays (hourly courses)")
	flags.StringVar(&outputPath, "output", "", "file to write: .csv (labs, stays), .npz (scans) or .parquet")
	flags.IntVar(&extract.SiteIndex, "site", 0, "index of the hospital")
	flags.IntVar(&extract.PatientCount, "patients", 200_000, "number of patients")
	flags.Uint64Var(&extract.Seed, "seed", 1, "seed that selects the patients")
	cli.RequireFlags(command, "output")
	cli.AddJSONFlag(command)
	return command
}

func writeExtract(extract simulator.Extract, outputPath string) error {
	write, err := extract.SelectWriter(strings.ToLower(filepath.Ext(outputPath)))
	if err != nil {
		return cli.NewUsageError("--output: %w", err)
	}
	defer cli.StartProgress("Simulating patients", -1).Finish()
	if err := os.MkdirAll(filepath.Dir(outputPath), 0o755); err != nil {
		return err
	}
	file, err := os.Create(outputPath)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

// writeSimulatedSchema returns the path that it wrote. It keeps a user's own schema of that name.
func writeSimulatedSchema(tableSchema *schema.Schema, outputDirectory string) (string, error) {
	document, err := simulator.FormatSchema(tableSchema)
	if err != nil {
		return "", err
	}
	path := filepath.Join(outputDirectory, tableSchema.Name+".schema.yaml")
	if existing, err := os.ReadFile(path); err == nil && len(existing) > 0 && !bytes.Equal(existing, document) {
		path = filepath.Join(outputDirectory, tableSchema.Name+".simulated.schema.yaml")
	}
	return path, os.WriteFile(path, document, 0o644)
}
