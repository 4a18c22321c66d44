package fitter

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// checkInterval bounds the delay after a change of the responsible node, or the end of a pause.
	checkInterval = 200 * time.Millisecond
	// modelCheckInterval is the time in which the loss of the served model's file is noticed.
	modelCheckInterval = time.Minute
)

// maintainer refits the model of one table whenever this node is responsible for it, or hedges the fit.
type maintainer struct {
	*Fitter
	table    string
	schedule *schedule
	hedge    hedgeTimer

	// checkedIndex is the model that checkModel last read.
	checkedIndex int64
	checkTime    time.Time
	isOutdated   bool
}

func (m *maintainer) run(ctx context.Context) {
	for ctx.Err() == nil {
		changed := m.planner.changed.Subscribe()
		if p := m.planner.current.Load().findPlan(m.table); p != nil {
			m.hedge.recordState(p.isAwaitedNow() && m.Node.FindFitFailure(m.table) == "", time.Now())
			if m.shouldFit() {
				m.refitIfDue(ctx, p)
			}
		}
		select {
		case <-changed:
		case <-tick.After(checkInterval):
		case <-ctx.Done():
		}
	}
}

func (m *maintainer) shouldFit() bool {
	return m.Node.IsResponsible(m.table) || (m.hedge.isDue(time.Now()) && m.Node.IsNextResponsible(m.table))
}

func (m *maintainer) refitIfDue(ctx context.Context, p *plan) {
	if !p.previous.HasModel() {
		m.isOutdated = false
	} else if !p.isUnsafe && p.hasEnoughPublishers() {
		m.checkModel(ctx, p.previous)
	}
	selected := m.schedule.selectSources(p, time.Now())
	if !m.schedule.isDue(selected, m.isOutdated || p.hasOutdatedBounds(), time.Now()) {
		if time.Now().After(m.schedule.retryTime) {
			m.setFailure(m.table, m.schedule.recordOutcome(nil, time.Now()))
		}
		return
	}
	start := time.Now()
	isHedge := m.hedge.isDue(start)
	fitContext, stopFit := watchResponsibility(ctx, func() bool {
		return m.Node.IsResponsible(m.table) || (isHedge && m.Node.IsNextResponsible(m.table))
	})
	err := m.publishModel(fitContext, selected)
	stopFit()
	if err != nil && errors.Is(context.Cause(fitContext), errNotResponsible) {
		slog.Info("the consensus fit was stopped", "table", m.table, "reason", errNotResponsible)
		return
	}
	if err == nil {
		m.hedge.recordOwnFit(start)
		m.schedule.recordFit(selected, start, time.Now())
		slog.Info("consensus model registered",
			"table", m.table, "publisher_count", len(p.publishers), "duration", time.Since(start))
	} else if protocol.GetCode(err) == protocol.CodeConflict {
		slog.Info("the consensus fit is obsolete and will be repeated", "table", m.table, "reason", err)
	} else if ctx.Err() == nil {
		slog.Warn("the consensus fit failed and will be retried", "table", m.table, "error", err)
	}
	m.setFailure(m.table, m.schedule.recordOutcome(err, time.Now()))
	// The next plan must have the new model, or whatever made the ledger refuse it.
	if _, err := m.synchronizePlans(ctx); err != nil {
		_ = rpc.Sleep(ctx, checkInterval)
	}
}

// checkModel finds whether model is unreadable or was fitted by an earlier release. Nodes leave the
// models of later releases alone, so two releases never replace each other's in a loop.
func (m *maintainer) checkModel(ctx context.Context, model *protocol.Entry) {
	if model.Index == m.checkedIndex && time.Since(m.checkTime) < modelCheckInterval {
		return
	}
	var fitVersion int
	err := m.Node.ReadFile(ctx, model.FileDigest, func(content []byte) (err error) {
		fitVersion, err = aggregate.ReadFitVersion(content)
		return err
	})
	m.checkedIndex = model.Index
	m.checkTime = time.Now()
	m.isOutdated = err != nil || fitVersion < aggregate.FitVersion
}
