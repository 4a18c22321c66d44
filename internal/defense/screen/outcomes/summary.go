package outcomes

import (
	"slices"

	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/defense/screen/table"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
)

var summaryFormat = codec.Format{Name: "outcome summaries", Version: 1}

type summary struct {
	_      struct{} `cbor:",toarray"`
	Schema digest.Digest
	// Outcomes holds the result of table.Summarize for each outcome.
	Outcomes [][]byte
}

// Summarize returns the input of Reference.MeasureSummary, or nil if any outcome needs the whole batch. The
// publisher must not know seed.
func Summarize(b *batch.Batch, seed [32]byte) []byte {
	var outcomes [][]byte
	for _, t := range listTargets(b.Schema) {
		seed = digest.Sum(seed[:])
		outcomes = append(outcomes, table.Summarize(t.relabelRows(b), seed))
	}
	return encodeSummary(b, outcomes)
}

func encodeSummary(b *batch.Batch, outcomes [][]byte) []byte {
	if slices.ContainsFunc(outcomes, func(encoded []byte) bool { return encoded == nil }) {
		return nil
	}
	if encoded := summaryFormat.Marshal(
		summary{Schema: b.Schema.Digest(), Outcomes: outcomes},
	); len(
		encoded,
	) <= screen.MaxSummarySize {
		return encoded
	}
	return nil
}

// ListEffects returns the strongest results of table.ListEffects over all outcomes.
func ListEffects(b *batch.Batch, hasVersion5Rules bool) (effects []check.Effect) {
	for _, t := range listTargets(b.Schema) {
		effects = append(effects, table.ListEffects(t.relabelRows(b), hasVersion5Rules)...)
	}
	return check.SelectStrongestEffects(effects)
}
