package fitter

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/consensus"
	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/fitter/worker"
	"cirrus.example/cirrus/internal/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
	"cirrus.example/cirrus/internal/storage/catalog"
)

func (f *Fitter) refitIfDue(ctx context.Context, table string, schedule *schedule) error {
	if err := f.fitSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.fitSlots.Release(1)
	directory := f.Members.GetSnapshot().Directory
	plan, err := catalog.Read(f.Catalog, func(store kv.Reader) (modelPlan, error) { return planModel(store, directory, table) })
	if err == nil && plan.hasEnoughPublishers && !plan.isDue {
		plan.isDue, err = f.isOutdated(ctx, plan.previous.FileDigest, schedule)
	}
	if err != nil || !schedule.allowsFit(plan) {
		return err
	}
	startTime := time.Now()
	if err := f.publishModel(ctx, directory, table, plan); err != nil {
		return err
	}
	schedule.recordFit(time.Since(startTime))
	return nil
}

// isOutdated reports whether an earlier release fitted a model. Nodes leave the models of later
// releases alone, so two releases never replace each other's in a loop.
func (f *Fitter) isOutdated(ctx context.Context, modelDigest digest.Digest, schedule *schedule) (bool, error) {
	if schedule.currentModel == modelDigest {
		return false, nil
	}
	var fitVersion int
	err := f.Node.ReadFile(ctx, modelDigest, func(content []byte) (err error) {
		fitVersion, err = consensus.ReadFitVersion(content)
		return err
	})
	if fitVersion >= consensus.FitVersion {
		schedule.currentModel = modelDigest
	}
	return fitVersion < consensus.FitVersion, err
}

func (f *Fitter) publishModel(ctx context.Context, directory *protocol.Directory, table string, plan modelPlan) error {
	registered, err := directory.FindTable(table)
	if err != nil {
		return err
	}
	job := &worker.Job{Schema: registered.Schema, ColluderCount: directory.ColluderCount, MemoryLimit: f.MemoryLimit}
	registration := protocol.ModelRegistration{Table: table, ColluderCount: job.ColluderCount, PreviousModelIndex: plan.previous.Index}
	for _, sources := range plan.sources {
		var fileDigests []digest.Digest
		for _, source := range sources {
			fileDigests = append(fileDigests, source.FileDigest)
			registration.SourceIndexes = append(registration.SourceIndexes, source.Index)
		}
		job.Publishers = append(job.Publishers, fileDigests)
	}
	slices.Sort(registration.SourceIndexes)
	result, err := worker.Run(ctx, job, f.Node.ReadFile)
	if err != nil {
		return err
	}
	err = f.Node.StoreFile(ctx, result.Model, func(ctx context.Context, layout protocol.Layout) error {
		registration.Layout = layout
		_, err := rpc.CallLeader(ctx, f.Client, protocol.RegisterModel, registration)
		return err
	})
	if err != nil {
		return fmt.Errorf("register the model: %w", err)
	}
	slog.Info("consensus model registered", "table", table, "publisher_count", len(plan.sources))
	return f.Catalog.Synchronize(ctx)
}
