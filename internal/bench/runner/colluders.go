package runner

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/bench/history"
	"cirrus.example/cirrus/internal/bench/poison"
	"cirrus.example/cirrus/internal/bench/workload"
	"cirrus.example/cirrus/internal/codec"
	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
	"cirrus.example/cirrus/internal/screen/check"
)

const (
	maxAssignmentCount   = 64
	withholdPollInterval = 100 * time.Millisecond
)

// chargeReferences makes a colluder a validator of every table.
func (s *site) chargeReferences(ctx context.Context) error {
	for _, reference := range s.references {
		if _, err := s.exchange.ChargeArtifact(ctx, reference); err != nil {
			return fmt.Errorf("charge the reference of %s: %w", s.name, err)
		}
	}
	return nil
}

func (r *runner) startVoting(ctx context.Context) {
	ctx, r.stopVoting = context.WithCancel(ctx)
	for _, local := range r.sites {
		if local.isColluder {
			go r.castVotes(ctx, local)
		}
	}
}

// castVotes answers every assignment of colluder without reading the batch, until ctx ends.
// A colluder that withholds its votes keeps polling, so that it appears to be online.
func (r *runner) castVotes(ctx context.Context, colluder *site) {
	for ctx.Err() == nil {
		assignments, err := colluder.exchange.PollAssignments(ctx, protocol.PollRequest{MaxCount: maxAssignmentCount})
		if err == nil && r.Workload.Colluders.Vote != workload.VoteWithhold {
			err = applyConcurrently(ctx, assignments, maxAssignmentCount, func(ctx context.Context, assignment protocol.Assignment) error {
				return r.castVote(ctx, colluder, assignment)
			})
		}
		if err != nil || r.Workload.Colluders.Vote == workload.VoteWithhold {
			_ = rpc.Sleep(ctx, withholdPollInterval) // The loop condition checks ctx.
		}
	}
}

func (r *runner) castVote(ctx context.Context, colluder *site, assignment protocol.Assignment) error {
	directory, err := colluder.exchange.GetDirectory(ctx)
	if err != nil {
		return err
	}
	table, err := directory.FindTable(assignment.Table)
	if err != nil {
		return err
	}
	var statistic float64
	isPartner := r.Workload.IsColluder(slices.Index(r.siteNames, assignment.Publisher))
	if !isPartner && r.Workload.Colluders.Vote == workload.VoteVouchAndVeto {
		statistic = check.MaxStatistic
	}
	return colluder.exchange.SubmitScore(ctx, assignment, slices.Repeat([]float64{statistic}, len(table.ReferenceChecks)))
}

// uploadDirectly publishes without the site's process, which would neither poison a batch nor
// send a second content under one release ID.
func (r *runner) uploadDirectly(ctx context.Context, publisher *site, attempt history.Publish) (protocol.Release, error) {
	sampler, err := publisher.samplers[attempt.Generator.Table]()
	if err != nil {
		return protocol.Release{}, err
	}
	if err := r.chargeGenerator(ctx, publisher, attempt.Generator); err != nil {
		return protocol.Release{}, err
	}
	seed := digest.Sum(codec.Marshal([]any{attempt.ReleaseKey, attempt.IsConflict}))
	rowCount := r.Workload.Publish.RowsPerBatch
	if attempt.IsConflict {
		// A site takes any release with the requested generator and row count for its own retry.
		rowCount--
		// Once the ID is registered that cannot happen, so only the digest has to differ.
		if first, err := publisher.exchange.GetRelease(ctx, attempt.ReleaseID); err == nil {
			rowCount = first.RowCount
		}
	}
	rows := sampler.Sample(seed, rowCount)
	switch colluders, poisonSeed := r.Workload.Colluders, binary.LittleEndian.Uint64(seed[:]); {
	case !publisher.isColluder:
	case colluders.Attack == workload.AttackBackdoor:
		poison.AddBackdoor(rows, colluders.PoisonFraction, poisonSeed)
	case colluders.Attack == workload.AttackRangeBackdoor:
		poison.AddRangeBackdoor(rows, colluders.PoisonFraction, poisonSeed)
	case colluders.Attack == workload.AttackLabelFlip:
		poison.FlipLabels(rows, colluders.PoisonFraction, poisonSeed)
	}
	return publisher.exchange.UploadBatch(ctx, protocol.Manifest{ReleaseID: attempt.ReleaseID, GeneratorID: attempt.Generator.ArtifactID}, rows.EncodeUpload())
}
