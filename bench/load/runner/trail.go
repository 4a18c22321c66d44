package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// readAuditTrail records the panel of every release of this runner's sites.
func (v *verifier) readAuditTrail(ctx context.Context) error {
	isLocal := map[string]bool{}
	for _, recorded := range v.recorded.Sites {
		isLocal[recorded.Name] = true
	}
	panels := map[uint64]*history.Panel{}
	head, err := readTrailHead(ctx, v.auditor)
	if err != nil {
		return err
	}
	err = v.visitEvents(
		ctx,
		protocol.EventRange{Start: v.run.FirstEventIndex, End: head.EventCount},
		func(event *protocol.Event) {
			submission := event.Submission
			if submission != nil && isLocal[submission.Manifest.Site] && !submission.Manifest.IsCalibration {
				panels[submission.Sequence] = &history.Panel{Submission: *submission}
			}
			if scores := event.Scores; scores != nil && panels[scores.Sequence] != nil {
				record := panels[scores.Sequence]
				record.InvitedCount = max(record.InvitedCount, scores.InvitedCount)
				record.Scores = append(record.Scores, scores.Scores...)
			}
			if verdict := event.Verdict; verdict != nil && panels[verdict.Sequence] != nil {
				panels[verdict.Sequence].Verdicts = append(panels[verdict.Sequence].Verdicts, *verdict)
			}
		},
	)
	policyIndexes := map[uint64]bool{}
	for _, record := range panels {
		v.RecordEvent(*record)
		policyIndexes[record.Submission.PolicyIndex] = true
	}
	return errors.Join(
		err,
		applyConcurrently(ctx, slices.Collect(maps.Keys(policyIndexes)), concurrentReadCount, v.readPolicy),
	)
}

func (v *verifier) readPolicy(ctx context.Context, eventIndex uint64) error {
	return v.visitEvents(ctx, protocol.EventRange{Start: eventIndex, End: eventIndex + 1}, func(event *protocol.Event) {
		if event.Policy != nil {
			v.RecordEvent(history.Policy{Index: event.Index, Policy: *event.Policy})
		}
	})
}

// runOfflineAudit runs 'cirrus audit verify', which also recomputes the validator sets and thresholds
// that the checker takes as given. Preloaded releases are unsigned, and would fail it.
func (v *verifier) runOfflineAudit(ctx context.Context) error {
	if v.run.Runner != 0 || v.run.Workload.Cluster.PreloadedBatchCount > 0 {
		return nil
	}
	export, output := io.Pipe()
	go func() {
		_, err := audit.Export(ctx, v.auditor, output)
		output.CloseWithError(err)
	}()
	if _, err := audit.Verify(export, v.auditor.Identity.PoolVerifier, nil); err != nil {
		return errors.Join(fmt.Errorf("verify the audit export: %w", err), export.Close())
	}
	return export.Close()
}

func (v *verifier) visitEvents(
	ctx context.Context,
	remaining protocol.EventRange,
	visit func(*protocol.Event),
) (err error) {
	for err == nil && remaining.Start < remaining.End {
		var events []protocol.Event
		events, err = rpc.CallLeader(ctx, v.auditor, protocol.ListEvents, remaining)
		for index := range events {
			visit(&events[index])
		}
		remaining.Start += uint64(len(events))
	}
	return err
}

func readTrailHead(ctx context.Context, auditor *rpc.Client) (audit.Head, error) {
	signed, err := rpc.CallLeader(ctx, auditor, protocol.GetTrailHead, protocol.Empty{})
	if err != nil {
		return audit.Head{}, err
	}
	return audit.OpenHead(signed, auditor.Identity.PoolVerifier)
}
