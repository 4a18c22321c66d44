package outcomes

import (
	"errors"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/defense/screen/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/privacy/dp"
)

// levelShare of a number's budget finds the bounds of its classes.
const levelShare = 0.1

var referenceFormat = codec.Format{Name: "outcome references", Version: 1}

// Reference holds a reference for each outcome. Without outcomes, it passes every batch.
type Reference struct {
	schemaDigest digest.Digest
	targets      []target
	references   []*table.Reference
}

type storedReference struct {
	Schema     digest.Digest `json:"schema"`
	References [][]byte      `json:"references"`
}

// FitReference divides the accountant's whole budget equally among the outcomes.
func FitReference(data *dataset.Dataset, accountant *dp.Accountant) *Reference {
	r := &Reference{schemaDigest: data.Schema.Digest(), targets: listTargets(data.Schema)}
	for _, t := range r.targets {
		part := accountant.Split(t.schema.Label, 1/float64(len(r.targets)))
		relabeled := *data
		relabeled.Schema, relabeled.Columns = t.schema, slices.Clone(data.Columns)
		if t.numberIndex >= 0 {
			codes := data.Columns[t.numberIndex]
			counts := part.ReleaseHistogram(
				"levels",
				dp.WeighRows(data, nil),
				data.Schema.Columns[t.numberIndex].LevelCount(),
				func(row int) int { return int(codes[row]) },
				levelShare,
			)
			relabeled.Columns[t.numberIndex] = slices.Clone(codes)
			classifyLevels(relabeled.Labels(), counts.Values)
			part = part.Split("classes", part.RemainingShare())
		}
		r.references = append(r.references, table.FitReference(&relabeled, part))
	}
	return r
}

// Marshal encodes the reference for LoadReference.
func (r *Reference) Marshal() []byte {
	stored := storedReference{Schema: r.schemaDigest}
	for _, reference := range r.references {
		stored.References = append(stored.References, reference.Marshal())
	}
	return referenceFormat.Marshal(stored)
}

// LoadReference decodes a reference that was fitted for tableSchema.
func LoadReference(tableSchema *schema.Schema, encoded []byte) (*Reference, error) {
	var stored storedReference
	if err := referenceFormat.Unmarshal(encoded, &stored); err != nil {
		return nil, err
	}
	r := &Reference{schemaDigest: tableSchema.Digest(), targets: listTargets(tableSchema)}
	if stored.Schema != r.schemaDigest || len(stored.References) != len(r.targets) {
		return nil, fmt.Errorf("reference was fitted for a schema other than that of table %q", tableSchema.Name)
	}
	for index, t := range r.targets {
		reference, err := table.LoadReference(t.schema, stored.References[index])
		if err != nil {
			return nil, fmt.Errorf("outcome %q: %w", t.schema.Label, err)
		}
		r.references = append(r.references, reference)
	}
	return r, nil
}

// Measure returns the statistics of table.ListReferenceChecks. It is safe for concurrent use.
func (r *Reference) Measure(b *batch.Batch) check.Statistics {
	checks := table.ListReferenceChecks()
	largest := make(check.Statistics, len(checks))
	for index, t := range r.targets {
		t.raiseStatistics(largest, r.references[index].Measure(t.relabelRows(b)), checks)
	}
	return largest
}

// MeasureSummary refuses every summary, because validators score such a table's whole batches.
func (*Reference) MeasureSummary([]byte) (check.Statistics, error) {
	return nil, errors.New("a table without a label has no summaries")
}
