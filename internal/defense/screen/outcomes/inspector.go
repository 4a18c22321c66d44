package outcomes

import (
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/defense/screen/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
)

// Inspector holds an inspector, with its own window, for each outcome. It is safe for concurrent use.
type Inspector struct {
	targets    []target
	inspectors []*table.Inspector
}

// NewInspector returns an Inspector with empty windows. A table without outcomes must have room for one more
// column: it gets a constant label, under which only the checks of values and repeated rows can fail.
func NewInspector(tableSchema *schema.Schema) *Inspector {
	i := &Inspector{targets: listTargets(tableSchema)}
	if len(i.targets) == 0 {
		label := schema.Column{Name: "label", Type: schema.TypeCategory, Values: []string{"a", "b"}}
		for tableSchema.FindColumn(label.Name) >= 0 || strings.EqualFold(label.Name, tableSchema.PatientID) {
			label.Name += "_"
		}
		i.targets = []target{
			{tableSchema.DeriveSchema(append(slices.Clone(tableSchema.Columns), label), label.Name), -1},
		}
	}
	for _, t := range i.targets {
		i.inspectors = append(i.inspectors, table.NewInspector(t.schema))
	}
	return i
}

// Inspect returns the statistics of table.ListInspectionChecks.
func (i *Inspector) Inspect(b *batch.Batch) check.Statistics {
	checks := table.ListInspectionChecks()
	largest := make(check.Statistics, len(checks))
	for index, t := range i.targets {
		t.raiseStatistics(largest, i.inspectors[index].Inspect(t.relabelRows(b)), checks)
	}
	return largest
}

// InspectAndSummarize returns the results of Inspect and Summarize, from one copy and one count of b for each outcome.
func (i *Inspector) InspectAndSummarize(b *batch.Batch, seed [32]byte) (check.Statistics, []byte) {
	if len(b.Schema.Outcomes()) == 0 {
		return i.Inspect(b), Summarize(b, seed)
	}
	checks := table.ListInspectionChecks()
	largest, outcomes := make(check.Statistics, len(checks)), make([][]byte, len(i.targets))
	for index, t := range i.targets {
		seed = digest.Sum(seed[:])
		rows := t.relabelRows(b)
		var statistics check.Statistics
		statistics, outcomes[index] = i.inspectors[index].InspectAndSummarize(rows, seed)
		t.raiseStatistics(largest, statistics, checks)
		bufferpool.Put(rows.Bytes())
	}
	return largest, encodeSummary(b, outcomes)
}

// ReadWindow implements screen.WindowReader.
func (i *Inspector) ReadWindow(statistics check.Statistics) {
	largest := slices.Clone(statistics)
	i.inspectors[0].ReadWindow(largest)
	for _, inspector := range i.inspectors[1:] {
		inspector.ReadWindow(statistics)
		for index, value := range statistics {
			largest[index] = max(largest[index], value)
		}
	}
	copy(statistics, largest)
}

// Commit implements screen.Inspector.
func (i *Inspector) Commit(b *batch.Batch, statistics check.Statistics, thresholds []float64) {
	for index, t := range i.targets {
		rows := t.relabelRows(b)
		i.inspectors[index].Commit(rows, statistics, thresholds)
		bufferpool.Put(rows.Bytes())
	}
}

// SetVersion5Rules implements screen.VersionedInspector.
func (i *Inspector) SetVersion5Rules(hasVersion5Rules bool) {
	for _, inspector := range i.inspectors {
		inspector.SetVersion5Rules(hasVersion5Rules)
	}
}
