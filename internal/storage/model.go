package storage

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/consensus"
	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
	"cirrus.example/cirrus/internal/schema"
	"cirrus.example/cirrus/internal/storage/catalog"
	"cirrus.example/cirrus/internal/storage/filecache"
)

const (
	modelCheckInterval = 500 * time.Millisecond
	// refitPauseFactor keeps the fits of a table, unless urgent, below a tenth of the time.
	refitPauseFactor       = 9
	maxFitRetryPause       = 10 * time.Second
	maxModelBurst          = 16
	sustainedModelInterval = time.Minute
	// maxSourceBytes bounds the memory of a fit. Above it, every batch is truncated equally.
	maxSourceBytes        = 512 << 20
	maxConcurrentFitCount = 2
)

// fitSchedule limits how often one table's model is fitted.
type fitSchedule struct {
	// models keeps a site that alternates between generators from filling the pool log with models.
	models      *rate.Limiter
	nextFitTime time.Time
	hasFailed   bool
	// currentModel is the last model that was found not to be outdated.
	currentModel digest.Digest
}

// allowsFit lifts the limits for a reader that waits. No site can cause repeated waits by itself.
func (s *fitSchedule) allowsFit(plan modelPlan, isAwaited bool) bool {
	isPaused := time.Now().Before(s.nextFitTime)
	if plan.isUrgent || len(plan.changedPublishers) > 0 && isAwaited {
		return !isPaused || !s.hasFailed
	}
	return plan.isDue && !isPaused && s.models.Tokens() >= 1
}

func (s *fitSchedule) recordFit(duration time.Duration, err error) {
	pause := refitPauseFactor * duration
	if s.hasFailed = err != nil; s.hasFailed {
		pause = min(pause, maxFitRetryPause)
	} else {
		s.models.Allow()
	}
	s.nextFitTime = time.Now().Add(pause)
}

// maintainModels gives each table its own goroutine, so that a slow fit delays no other table.
func (n *Node) maintainModels(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	isMaintained := map[string]bool{}
	for ctx.Err() == nil {
		for _, table := range n.members.GetSnapshot().Tables {
			if !isMaintained[table.Name] {
				isMaintained[table.Name] = true
				tasks.Go(func() { n.maintainModel(ctx, table.Name) })
			}
		}
		_ = rpc.Sleep(ctx, modelCheckInterval)
	}
}

// maintainModel refits the model of table whenever this node is responsible for it.
func (n *Node) maintainModel(ctx context.Context, table string) {
	schedule := &fitSchedule{models: rate.NewLimiter(rate.Every(sustainedModelInterval), maxModelBurst)}
	runPeriodically(ctx, "the consensus fit of table "+table, modelCheckInterval, func(ctx context.Context) error {
		if !n.isResponsible(digest.Sum([]byte(table)), n.planWrite().faultCount+1) {
			return nil
		}
		if err := n.fitSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer n.fitSlots.Release(1)
		return n.refitIfDue(ctx, table, schedule)
	})
}

func (n *Node) refitIfDue(ctx context.Context, table string, schedule *fitSchedule) error {
	directory := n.members.GetSnapshot().Directory
	plan, err := catalog.Read(n.catalog, func(store kv.Reader) (modelPlan, error) { return planModel(store, directory, table) })
	if err == nil && plan.hasEnoughPublishers && !plan.isDue {
		plan.isDue, err = n.isOutdated(ctx, plan.previous.FileDigest, schedule)
	}
	if err != nil || !schedule.allowsFit(plan, n.isModelAwaited(table, plan)) {
		return err
	}
	startTime := time.Now()
	err = n.publishModel(ctx, table, plan, directory.ColluderCount)
	schedule.recordFit(time.Since(startTime), err)
	return err
}

// isOutdated reports whether an earlier release fitted a model. Nodes leave the models of later
// releases alone, so two releases never replace each other's in a loop.
func (n *Node) isOutdated(ctx context.Context, modelDigest digest.Digest, schedule *fitSchedule) (bool, error) {
	if schedule.currentModel == modelDigest {
		return false, nil
	}
	file, err := n.loadFile(ctx, modelDigest)
	if err != nil {
		return false, err
	}
	defer file.Release()
	fitVersion, err := consensus.ReadFitVersion(file.Content)
	if fitVersion >= consensus.FitVersion {
		schedule.currentModel = modelDigest
	}
	return fitVersion < consensus.FitVersion, err
}

func (n *Node) publishModel(ctx context.Context, table string, plan modelPlan, colluderCount int) error {
	// Without a ledger, the model could not be registered.
	if err := n.catalog.Synchronize(ctx); err != nil {
		return err
	}
	tableSchema, err := n.members.FindSchema(ctx, table)
	if err != nil {
		return err
	}
	publishers, err := n.loadSources(ctx, tableSchema, plan.sources)
	if err != nil {
		return err
	}
	model, err := consensus.Fit(tableSchema, publishers, colluderCount)
	if err != nil {
		return err
	}
	encoded, err := consensus.AddFitVersion(model.Marshal(), consensus.FitVersion)
	if err != nil {
		return err
	}
	registration := protocol.ModelRegistration{Table: table, ColluderCount: colluderCount, PreviousModelIndex: plan.previous.Index}
	for _, source := range slices.Concat(plan.sources...) {
		registration.SourceIndexes = append(registration.SourceIndexes, source.Index)
	}
	slices.Sort(registration.SourceIndexes)
	err = n.StoreFile(ctx, filecache.NewFile(encoded), func(ctx context.Context, layout protocol.Layout) error {
		registration.Layout = layout
		_, err := rpc.CallLeader(ctx, n.client, protocol.RegisterModel, registration)
		return err
	})
	if err != nil {
		return fmt.Errorf("register a model of table %s: %w", table, err)
	}
	slog.Info("consensus model registered", "table", table, "publisher_count", len(publishers))
	return n.catalog.Synchronize(ctx)
}

func (n *Node) loadSources(ctx context.Context, tableSchema *schema.Schema, sources [][]*protocol.Entry) ([][]*batch.Batch, error) {
	rowSize := batch.ComputeRowSize(tableSchema)
	publishers := make([][]*batch.Batch, len(sources))
	for index, entries := range sources {
		for _, entry := range entries {
			transfer, err := n.traffic.StartBackground(ctx)
			if err != nil {
				return nil, err
			}
			rows, err := n.loadBatch(ctx, tableSchema, entry.FileDigest)
			transfer.Finish()
			if err != nil {
				return nil, err
			}
			publishers[index] = append(publishers[index], truncateBatch(rows, maxSourceBytes/(len(sources)*len(entries)*rowSize)))
		}
	}
	return publishers, nil
}

func truncateBatch(rows *batch.Batch, maxRowCount int) *batch.Batch {
	if rows.RowCount <= maxRowCount {
		return rows
	}
	truncated := batch.New(rows.Schema, maxRowCount)
	for index, cells := range truncated.Columns {
		copy(cells, rows.Columns[index])
	}
	return truncated
}
