package agent

import (
	"context"
	"crypto/rand"
	"slices"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/screen"
)

// PreviewRequest asks for the score of a sample that is not published.
type PreviewRequest struct {
	Table string `json:"table"`
	// GeneratorID defaults to the table's newest generator.
	GeneratorID digest.Digest `json:"generator_id,omitzero"`
}

// CheckResult is the outcome of one check of a preview. Other sites' references differ from
// this site's, so their statistics will too.
type CheckResult struct {
	Name      string  `json:"name"`
	Statistic float64 `json:"statistic"`
	Threshold float64 `json:"threshold"`
	IsPassed  bool    `json:"is_passed"`
	Advice    string  `json:"advice"`
}

func (s *session) previewBatch(ctx context.Context, request PreviewRequest) ([]CheckResult, error) {
	directory, err := s.exchange.RPC.GetDirectory(ctx, 0)
	if err != nil {
		return nil, err
	}
	table, err := directory.FindTable(request.Table)
	if err != nil {
		return nil, err
	}
	source, err := s.publisher.generators.getModel(request.Table, request.GeneratorID)
	if err != nil {
		return nil, err
	}
	reference, err := s.validator.getReference(request.Table)
	if err != nil {
		return nil, err
	}
	rows := sampleBatch(source, rand.Text(), batch.DefaultRowCount)
	statistics := slices.Concat(screen.NewInspector(source.schema).Inspect(rows), reference.model.Measure(rows))
	checks := slices.Concat(table.InspectionChecks, table.ReferenceChecks)
	if err := statistics.Validate(checks); err != nil {
		return nil, err
	}
	results := make([]CheckResult, len(checks))
	for index, threshold := range slices.Concat(table.InspectionThresholds, table.ReferenceThresholds) {
		results[index] = CheckResult{checks[index].Name, statistics[index], threshold, statistics[index] <= threshold, checks[index].Advice}
	}
	return results, nil
}
