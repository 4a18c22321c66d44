package agent

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	comparedSiteCount = 3
	comparisonTimeout = 20 * time.Second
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
	// PoolStatistic is the median of other sites' accepted batches against this site's reference. A
	// fault that the generator and the reference share, such as swapped labels, shows only here.
	PoolStatistic *float64 `json:"pool_statistic,omitempty"`
}

func (s *session) previewBatch(ctx context.Context, request PreviewRequest) ([]CheckResult, error) {
	directory, err := s.exchange.RPC.GetDirectory(ctx, 0)
	if err != nil {
		return nil, err
	}
	if _, err := directory.FindTable(request.Table); err != nil {
		return nil, err
	}
	source, err := s.publisher.generators.getModel(request.Table, request.GeneratorID)
	if err != nil {
		return nil, err
	}
	table, err := directory.FindRevision(request.Table, source.Revision)
	if err != nil {
		return nil, err
	}
	reference, err := s.validator.references.getRevisionModel(getTableRevision(source.ArtifactInfo))
	if err != nil {
		return nil, err
	}
	if err := s.refuseBlockedGenerator(ctx, source.ID); err != nil {
		return nil, err
	}
	upload, err := sampleUpload(source, rand.Text(), batch.DefaultRowCount)
	if err != nil {
		return nil, err
	}
	rows, err := batch.ParseUpload(source.schema, upload.Content)
	if err != nil {
		return nil, err
	}
	inspector := kind.NewInspector(source.schema)
	screen.SetRules(inspector, s.validator.hasVersion5Rules.Load())
	// A table gets this release's further checks only after the exchange's upgrade.
	inspection := inspector.Inspect(rows)
	inspection = inspection[:min(len(inspection), len(table.InspectionChecks))]
	exempting := s.validator.applyPolicy(reference.model, table.Exemptions)
	statistics := slices.Concat(inspection, exempting.Measure(rows))
	checks := slices.Concat(table.InspectionChecks, table.ReferenceChecks)
	if err := statistics.Validate(checks); err != nil {
		return nil, fmt.Errorf("table %s has other checks than this program; upgrade it: %w", table.Name, err)
	}
	results := make([]CheckResult, len(checks))
	for index, threshold := range slices.Concat(table.InspectionThresholds, table.ReferenceThresholds) {
		results[index] = CheckResult{
			checks[index].Name,
			statistics[index],
			threshold,
			statistics[index] <= threshold,
			checks[index].Advice,
			nil,
		}
	}
	medians, err := s.measurePool(ctx, reference, table)
	if err != nil {
		slog.Warn("the preview omits other sites' batches", "error", err)
	}
	for index := range medians {
		results[len(table.InspectionChecks)+index].PoolStatistic = &medians[index]
	}
	return results, nil
}

func (s *session) refuseBlockedGenerator(ctx context.Context, id digest.Digest) error {
	account, err := s.exchange.GetAccount(ctx)
	if reason := account.BlockedGenerators[id.String()]; reason != "" {
		return protocol.NewError(protocol.CodeForbidden, "%s", reason)
	}
	return err
}

// measurePool returns each reference check's median over a few other sites, or nil without such batches.
func (s *session) measurePool(
	ctx context.Context,
	reference *chargedModel[screen.Reference],
	table *protocol.Table,
) (medians []float64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	files, err := s.exchange.DownloadOtherBatches(ctx, reference.Table, reference.Revision, comparedSiteCount)
	if len(files) == 0 {
		return nil, err
	}
	valuesByCheck := make([][]float64, len(table.ReferenceChecks))
	for _, file := range files {
		rows, err := batchfile.Decode(reference.schema, file)
		if err != nil {
			return nil, err
		}
		for index, value := range s.validator.applyPolicy(reference.model, table.Exemptions).Measure(rows) {
			valuesByCheck[index] = append(valuesByCheck[index], value)
		}
	}
	for _, values := range valuesByCheck {
		slices.Sort(values)
		medians = append(medians, values[len(values)/2])
	}
	return medians, nil
}
