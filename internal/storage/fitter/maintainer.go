package fitter

import (
	"context"
	"errors"
	"log/slog"
	"math"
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
	replica  *voteReplica
	revoter  *revoter
	// hedge follows the waits of readers, and generatorHedge those of new generators since the model lastModelIndex.
	hedge, generatorHedge hedgeTimer
	lastModelIndex        int64

	// checkedIndex is the model that checkModel last read.
	checkedIndex int64
	checkTime    time.Time
	isOutdated   bool
}

func newMaintainer(f *Fitter, table string) *maintainer {
	return &maintainer{
		Fitter: f, table: table, schedule: newSchedule(), hedge: hedgeTimer{fixedDelay: f.HedgeDelay},
		replica: &voteReplica{Fitter: f, table: table}, revoter: &revoter{Fitter: f, table: table},
	}
}

func (m *maintainer) run(ctx context.Context) {
	for ctx.Err() == nil {
		changed := m.planner.changed.Subscribe()
		if p := m.planner.current.Load().findPlan(m.table); p != nil {
			m.recordWaits(p, time.Now())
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

func (m *maintainer) recordWaits(p *plan, now time.Time) {
	canFit := !p.isUpgrading && p.hasEnoughPublishers() && m.Node.FindFitFailure(m.table) == ""
	isAwaited := canFit && p.isAwaited(math.MaxInt64)
	m.hedge.recordState(isAwaited, now)
	if p.previous.Index != m.lastModelIndex {
		m.lastModelIndex = p.previous.Index
		m.generatorHedge.recordState(false, now)
	}
	m.generatorHedge.recordState(canFit && !isAwaited && p.hasChange(changeGenerators), now)
}

func (m *maintainer) isHedgeDue(now time.Time) bool {
	return m.hedge.isDue(now) || m.generatorHedge.isDue(now) ||
		(m.replica.isWarm.Load() && m.hedge.hasWaited(warmHedgeDelay, now))
}

func (m *maintainer) shouldFit() bool {
	return m.Node.IsResponsible(m.table) || (m.isHedgeDue(time.Now()) && m.Node.IsNextResponsible(m.table))
}

func (m *maintainer) refitIfDue(ctx context.Context, p *plan) {
	if !p.previous.HasModel() {
		m.isOutdated = false
	} else if !p.isUnsafe && p.hasEnoughPublishers() {
		m.checkModel(ctx, p.previous)
	}
	revotes, isRevoting := m.revoter.getRevotes()
	delaysRevotes := isRevoting || (m.Node.IsCongested() && time.Since(m.schedule.lastFitEnd) < maxCongestionDelay)
	selected := m.schedule.selectSources(p, revotes, time.Now())
	if !m.schedule.isDue(selected, m.isOutdated || p.hasOutdatedBounds(), delaysRevotes, time.Now()) {
		if time.Now().After(m.schedule.retryTime) {
			m.setFailure(m.table, m.schedule.recordOutcome(nil, time.Now()))
		}
		return
	}
	start := time.Now()
	isHedge := m.isHedgeDue(start)
	fitContext, stopFit := watchResponsibility(ctx, func() bool {
		return m.Node.IsResponsible(m.table) || (isHedge && m.Node.IsNextResponsible(m.table))
	})
	m.replica.isFitting.Store(true)
	defer m.replica.isFitting.Store(false)
	err := m.publishModel(fitContext, selected)
	stopFit()
	if err != nil && errors.Is(context.Cause(fitContext), errNotResponsible) {
		slog.Info("the consensus fit was stopped", "table", m.table, "reason", errNotResponsible)
		return
	}
	if err == nil {
		m.hedge.recordOwnFit(start)
		m.generatorHedge.recordOwnFit(start)
		m.schedule.recordFit(selected, start, time.Now())
		slog.Info(
			"consensus model registered",
			"table",
			m.table,
			"publisher_count",
			len(p.publishers),
			"changed_site_count",
			len(selected.changedSites),
			"revote_count",
			selected.revoteCount,
			"duration",
			time.Since(start),
		)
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
