package runner

import (
	"context"
	"sync"
	"time"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// getDrainEnd returns the time after which no publish may finish.
func (r *runner) getDrainEnd() time.Duration {
	end := r.Workload.DurationS
	for _, scheduled := range r.Workload.Faults {
		end = max(end, scheduled.AtS+scheduled.ForS)
	}
	return end.Duration() + r.DrainTimeout
}

// runPublishes starts each publish at its scheduled time, however many are still in progress.
func (r *runner) runPublishes(ctx context.Context) error {
	ctx, cancel := context.WithDeadline(ctx, r.GetDeadline(r.getDrainEnd()))
	defer cancel()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	isUsed := map[digest.Digest]bool{}
	for _, scheduled := range r.schedule {
		if err := r.SleepUntil(ctx, scheduled.Time); err != nil {
			return err
		}
		publisher := r.sites[scheduled.SiteIndex]
		original := history.Publish{
			ReleaseKey: history.ReleaseKey{Site: publisher.name, ReleaseID: r.run.FormatReleaseID(scheduled.Index)},
			Generator:  publisher.generators[scheduled.Table][scheduled.GeneratorIndex],
		}
		tasks.Go(func() { r.publishRelease(ctx, publisher, original) })
		if scheduled.GeneratorIndex > 0 && !isUsed[original.Generator.ArtifactID] {
			isUsed[original.Generator.ArtifactID] = true
			tasks.Go(func() { r.probeBudget(ctx, publisher, original.Generator, scheduled.GeneratorIndex%2 == 0) })
		}
		for _, repeat := range scheduled.Repeats {
			tasks.Go(func() {
				attempt := original
				attempt.IsConflict = repeat.IsConflict
				if r.SleepUntil(ctx, repeat.Time) == nil {
					r.publishRelease(ctx, publisher, attempt)
				}
			})
		}
	}
	return nil
}

// publishRelease retries until the release is acknowledged or refused, and waits for its verdict.
func (r *runner) publishRelease(ctx context.Context, publisher *site, attempt history.Publish) {
	start := r.GetTime()
	release, err := rpc.RetryTransient(ctx, func(ctx context.Context) (protocol.Release, error) {
		if publisher.isColluder || attempt.IsConflict {
			return r.uploadDirectly(ctx, publisher, attempt)
		}
		return agent.Control{Directory: publisher.state.Directory()}.PublishBatch(ctx, agent.PublishRequest{
			Table: attempt.Generator.Table, ReleaseID: attempt.ReleaseID,
			RowCount: r.Workload.Publish.RowsPerBatch, GeneratorID: attempt.Generator.ArtifactID,
		})
	})
	attempt.Interval, attempt.Outcome = r.EndInterval(start), history.NewOutcome(err)
	if err == nil {
		attempt.Release = &release
	}
	r.RecordEvent(attempt)
	request := protocol.ReleaseRequest{ReleaseID: attempt.ReleaseID, WaitForVerdict: true}
	for current := attempt.Release; current != nil && current.State == protocol.StatePending; {
		current, _ = r.readStatus(ctx, publisher.exchange.RPC, request) // An error leaves the release unfinished.
	}
}

// probeBudget runs concurrently with the site's own charge of a new generator. The history holds
// the results, so errors need no handling.
func (r *runner) probeBudget(ctx context.Context, publisher *site, charge protocol.Charge, shouldRepeatCharge bool) {
	if shouldRepeatCharge {
		_ = r.chargeGenerator(ctx, publisher, charge)
	}
	_ = r.readAccount(ctx, publisher.exchange.RPC)
}

func (r *runner) chargeGenerator(ctx context.Context, publisher *site, charge protocol.Charge) error {
	start := r.GetTime()
	balance, err := publisher.exchange.ChargeArtifact(ctx, charge)
	r.RecordEvent(
		history.Charge{
			Interval:  r.EndInterval(start),
			Site:      publisher.name,
			Generator: charge,
			Outcome:   history.NewOutcome(err),
			Balance:   balance,
		},
	)
	return err
}
