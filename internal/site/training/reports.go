package training

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/base/filepaths"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
	"cirrus.example/cirrus/internal/privacy/generator"
	"cirrus.example/cirrus/internal/site/quality"
	"cirrus.example/cirrus/internal/site/records"
	"cirrus.example/cirrus/internal/site/state"
)

// ErrNoiseRecordNotSaved means that Train stored every artifact, and failed only afterwards.
var ErrNoiseRecordNotSaved = errors.New("save the noise record")

// GetDefaultReportDirectory is beside the site's directory, to which the networked 'site run' needs access.
func GetDefaultReportDirectory(site *state.Site) string {
	directory := filepaths.ResolveParents(site.Directory())
	if name := filepath.Base(directory); name == "." || name == ".." {
		directory, _ = filepaths.MakeAbsolute(directory) // Creating the result reports a lost working directory.
	}
	return filepath.Clean(directory) + "-reports"
}

// SaveQualityReport compares data with a sample of a stored generator, and returns the path of the
// HTML report in directory and its verdict, which are private.
func SaveQualityReport(
	site *state.Site, directory string, generatorID digest.Digest, data *dataset.Dataset, input *records.Report,
) (string, quality.Verdict, error) {
	artifact, sample, err := sampleGenerator(site, data.Schema, generatorID, quality.ChooseSampleRowCount(data.Schema))
	if err != nil {
		return "", quality.Verdict{}, err
	}
	page, verdict, err := quality.RenderReport(data, input, artifact, sample)
	if err != nil {
		return "", verdict, err
	}
	path := filepath.Join(directory, formatReportName(artifact, "html"))
	return path, verdict, durable.WriteFileAsDirectoryOwner(path, page)
}

// sampleGenerator returns the same rows for each call.
func sampleGenerator(
	site *state.Site, tableSchema *schema.Schema, generatorID digest.Digest, rowCount int,
) (state.ArtifactInfo, *batch.Batch, error) {
	artifact, err := site.LoadArtifact(generatorID)
	if err != nil {
		return state.ArtifactInfo{}, nil, err
	}
	model, err := kind.LoadGenerator(tableSchema, artifact.Model)
	if err != nil {
		return state.ArtifactInfo{}, nil, err
	}
	sample, err := generator.Sample(tableSchema, model, generatorID, rowCount)
	return artifact.ArtifactInfo, sample, err
}

// saveNoiseRecords lets a privacy officer recompute an artifact's cost with another accountant.
func saveNoiseRecords(site *state.Site, artifact state.ArtifactInfo, accountant *dp.Accountant) error {
	content, err := json.Marshal(map[string]any{"version": 1, "artifact": artifact, "records": accountant.Records()})
	if err == nil {
		err = site.SaveNoiseRecord(formatReportName(artifact, "noise.json"), content)
	}
	if err != nil {
		return fmt.Errorf("%w of the %s: %w", ErrNoiseRecordNotSaved, artifact.Kind, err)
	}
	return nil
}

func formatReportName(artifact state.ArtifactInfo, suffix string) string {
	return fmt.Sprintf("%s-%s-%d-%.8s.%s", artifact.Table, artifact.Kind, artifact.Sequence, artifact.ID, suffix)
}
