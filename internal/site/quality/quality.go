// Package quality compares real records with a generator's output, for the site's own staff.
// Its results are exact, not differentially private, and must not leave the site.
package quality

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/site/records"
	"cirrus.example/cirrus/internal/site/state"
)

// courseSampleFactor allows for the many rows of one course.
const courseSampleFactor = 5

//go:embed report.html
var reportSource string

type page struct {
	Generator              state.ArtifactInfo
	Input                  *records.Report
	SampleRowCount         int
	Columns                []columnView
	Worst                  columnView
	MeanDistance           float64
	LabelPairs, OtherPairs []bin
	// StepPairs holds the correlations of measurements with their previous step.
	StepPairs []bin
	Classes   []classView
	Verdict   Verdict
}

// ChooseSampleRowCount returns the size of the sample for RenderReport. A table's is large, so that
// a rare label has enough rows to train on.
func ChooseSampleRowCount(tableSchema *schema.Schema) int {
	if tableSchema.HasImages() {
		return batch.DefaultRowCount
	}
	if course := tableSchema.Course(); course != nil && !course.IsSurvival() {
		return courseSampleFactor * batch.MaxRowCount
	}
	return batch.MaxRowCount
}

// RenderReport returns a self-contained HTML page that shows data beside a sample of generator,
// and the verdict at its top.
func RenderReport(
	data *dataset.Dataset, input *records.Report, generator state.ArtifactInfo, sample *batch.Batch,
) ([]byte, Verdict, error) {
	content := page{Generator: generator, Input: input, SampleRowCount: sample.RowCount}
	for index := range data.Schema.Columns {
		if index != data.Schema.ImageIndex() && data.Schema.Columns[index].Type != schema.TypeCourseID {
			content.Columns = append(
				content.Columns,
				compareColumn(&data.Schema.Columns[index], data.Columns[index], sample.Columns[index]),
			)
		}
	}
	for _, view := range content.Columns {
		content.MeanDistance += view.Distance / float64(len(content.Columns))
		if view.Distance >= content.Worst.Distance {
			content.Worst = view
		}
	}
	if data.Schema.HasImages() {
		content.Classes = compareScans(data, sample)
	} else {
		content.LabelPairs, content.OtherPairs = compareCorrelations(data.Schema, data.Columns, sample.Columns)
	}
	if data.Schema.Course() != nil {
		content.StepPairs = comparePersistence(data.Schema, data.Columns, sample.Columns)
	}
	content.Verdict = judgeGenerator(data, sample, &content)

	functions := template.FuncMap{
		"formatPercent": func(fraction float64) string { return fmt.Sprintf("%.1f%%", 100*fraction) },
		"scaleBar":      func(value, peak float64) string { return fmt.Sprintf("%.1f", 100*value/peak) },
	}
	var output bytes.Buffer
	err := template.Must(template.New("report").Funcs(functions).Parse(reportSource)).Execute(&output, content)
	return output.Bytes(), content.Verdict, err
}
