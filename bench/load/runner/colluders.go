package runner

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"cirrus.example/cirrus/bench/attack/poison"
	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/scoring"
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

// castVotes answers every assignment of colluder without measuring it, until ctx ends. A colluder that
// withholds its votes keeps its streams open, so that it appears to be online.
func (r *runner) castVotes(ctx context.Context, colluder *site) {
	go colluder.exchange.WatchDirectory(ctx, func(*protocol.Directory) {})
	castVote := func(ctx context.Context, assignment *protocol.Assignment) (scoring.Measurement, error) {
		if r.Workload.Colluders.Vote == workload.VoteWithhold {
			<-ctx.Done()
			return scoring.Measurement{}, ctx.Err()
		}
		var statistic float64
		isColluder := r.Workload.IsColluder(slices.Index(r.siteNames, assignment.Publisher))
		if !isColluder && r.Workload.Colluders.Vote == workload.VoteVouchAndVeto {
			statistic = check.MaxStatistic
		}
		statistics := slices.Repeat([]float64{statistic}, assignment.CheckCount)
		return scoring.Measurement{Statistics: statistics, IsFromSummary: assignment.Summary != nil}, nil
	}
	colluder.exchange.ServeAssignments(ctx, scoring.Scorer{Measure: castVote})
}

// uploadDirectly publishes without the site's process, which would neither poison a batch nor
// send a second content under one release ID.
func (r *runner) uploadDirectly(
	ctx context.Context,
	publisher *site,
	attempt history.Publish,
) (protocol.Release, error) {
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
	return publisher.exchange.UploadBatch(
		ctx,
		protocol.Manifest{ReleaseID: attempt.ReleaseID, GeneratorID: attempt.Generator.ArtifactID},
		rows.EncodeUpload(),
	)
}
