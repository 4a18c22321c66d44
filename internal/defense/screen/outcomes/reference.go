package outcomes

import (
	"errors"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/defense/screen"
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
	references   []screen.Reference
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
		r.addReference(table.FitReference(&relabeled, part), data.Schema)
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
		r.addReference(reference, tableSchema)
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

// MeasureSummary is Measure for the output of Summarize.
func (r *Reference) MeasureSummary(encoded []byte) (check.Statistics, error) {
	var decoded summary
	if err := summaryFormat.Unmarshal(encoded, &decoded); err != nil {
		return nil, err
	}
	if decoded.Schema != r.schemaDigest || len(decoded.Outcomes) != len(r.targets) {
		return nil, errors.New("the summary is of another schema")
	}
	checks := table.ListReferenceChecks()
	largest := make(check.Statistics, len(checks))
	for index, t := range r.targets {
		statistics, err := r.references[index].MeasureSummary(decoded.Outcomes[index])
		if err != nil {
			return nil, fmt.Errorf("outcome %q: %w", t.schema.Label, err)
		}
		t.raiseStatistics(largest, statistics, checks)
	}
	return largest, nil
}

// ApplyExemptions implements screen.ExemptingReference.
func (r *Reference) ApplyExemptions(effects []check.Effect) screen.Reference {
	return r.mapReferences(
		func(part screen.Reference) screen.Reference { return screen.ApplyExemptions(part, effects) },
	)
}

// SelectVersion5Rules implements screen.VersionedReference.
func (r *Reference) SelectVersion5Rules() screen.Reference {
	return r.mapReferences(func(part screen.Reference) screen.Reference { return screen.SelectRules(part, true) })
}

func (r *Reference) mapReferences(convertReference func(screen.Reference) screen.Reference) *Reference {
	converted := &Reference{schemaDigest: r.schemaDigest, targets: r.targets}
	for _, reference := range r.references {
		converted.references = append(converted.references, convertReference(reference))
	}
	return converted
}

// addReference appends the reference of the next target. The constraints of tableSchema read a number's levels,
// so they cannot tell its classes apart.
func (r *Reference) addReference(reference *table.Reference, tableSchema *schema.Schema) {
	if r.targets[len(r.references)].numberIndex < 0 {
		reference.SetConstraints(tableSchema.CompiledConstraints())
	}
	r.references = append(r.references, reference)
}
