package fitter

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/fitter/worker"
	"cirrus.example/cirrus/internal/transport/rpc"
)

var errPlanChanged = protocol.NewError(
	protocol.CodeConflict,
	"another model, a recall, a suspension, a removal, new publishers or a new colluder count preceded the end of the fit",
)

// publishModel fits a model and registers it.
func (f *Fitter) publishModel(ctx context.Context, selected selection) error {
	result, err := f.runFit(ctx, selected)
	if err != nil {
		return err
	}
	if f.hasLostCoverage(selected.plan) {
		return errPlanChanged
	}
	registration := newRegistration(selected, result)
	register := func(ctx context.Context, layout protocol.Layout) error {
		registration.Layout = layout
		_, err := rpc.CallLeader(ctx, f.Client, protocol.RegisterModel, registration)
		return err
	}
	if result.Refusal != "" {
		err = register(ctx, protocol.Layout{})
	} else {
		err = f.Node.StoreFile(ctx, result.Model, register)
	}
	if err != nil {
		return fmt.Errorf("register the model: %w", err)
	}
	return nil
}

// runFit abandons a fit that the ledger would refuse. Its finished votes stay in the cache.
func (f *Fitter) runFit(ctx context.Context, selected selection) (*aggregate.Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		f.waitForInvalidation(ctx, selected.plan)
		cancel(errPlanChanged)
	}()
	if f.fitSlots.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	defer f.fitSlots.Release(1)
	readFile := func(ctx context.Context, fileDigest digest.Digest, consume func([]byte) error) error {
		if err := f.Node.ReadFile(ctx, fileDigest, consume); err != nil {
			source := selected.describeFile(fileDigest)
			return fmt.Errorf("read %s, which a recall would remove from the fit: %w", source, err)
		}
		return nil
	}
	job := f.newJob(selected)
	if selected.plan.isUnsafe {
		job.HasNormalPriority = true
	} else {
		job.ProcessorCount = f.getProcessorCount()
	}
	_ = worker.VoteDirectory(job.CacheDirectory).WriteVotes(selected.revotes) // The fit computes what is missing.
	f.collectVotes(ctx, selected.plan)
	worker.FillCache(ctx, job, readFile, f.listPeers())
	if f.hasLostCoverage(selected.plan) {
		return nil, errPlanChanged
	}
	return worker.Run(ctx, job, readFile)
}

// hasLostCoverage reports whether the ledger would refuse a model of earlier because of the sites that have begun to
// publish since. That stops no running vote, which the next fit needs too.
func (f *Fitter) hasLostCoverage(earlier *plan) bool {
	current := f.planner.current.Load().findPlan(earlier.table.Name)
	return current != nil && !current.isCoveredBy(earlier)
}

func (f *Fitter) listCapablePeers() []protocol.Node {
	return slices.DeleteFunc(slices.Clone(f.Members.GetSnapshot().GetTargetNodes()), func(node protocol.Node) bool {
		return !f.Node.IsCapablePeer(node.Name)
	})
}

func (f *Fitter) listPeers() (peers []worker.Peer) {
	for _, node := range f.listCapablePeers() {
		peers = append(peers, func(ctx context.Context, request protocol.VoteRequest) (protocol.CachedVotes, error) {
			return rpc.CallNode(rpc.WithBackgroundLane(ctx), f.Client, node, protocol.ComputeVotes, request)
		})
	}
	return peers
}

// ComputeVotes serves protocol.ComputeVotes. Unless it is in the background, it counts as one of the node's fits.
func (f *Fitter) ComputeVotes(
	ctx context.Context, _ protocol.Peer, request protocol.VoteRequest,
) (protocol.CachedVotes, error) {
	slots := f.fitSlots
	if request.IsBackground {
		slots = f.revoteSlot
	}
	if !slots.TryAcquire(1) {
		return nil, protocol.NewError(protocol.CodeUnavailable, "this node is busy with other votes")
	}
	defer slots.Release(1)
	return f.computeVotes(ctx, request)
}

func (f *Fitter) computeVotes(ctx context.Context, request protocol.VoteRequest) (protocol.CachedVotes, error) {
	limits := worker.Limits{MemoryLimit: f.MemoryLimit, ProcessorCount: f.getProcessorCount()}
	if request.IsBackground {
		limits.ProcessorCount = 1
		if err := f.waitUntilUncongested(ctx); err != nil {
			return nil, err
		}
	}
	directory := filepath.Join(f.directory, delegatedDirectory, rand.Text())
	return worker.ComputeVotes(ctx, request, directory, limits, f.Node.ReadFile)
}

func (f *Fitter) waitForInvalidation(ctx context.Context, earlier *plan) {
	for ctx.Err() == nil {
		changed := f.planner.changed.Subscribe()
		current := f.planner.current.Load().findPlan(earlier.table.Name)
		if current != nil && current.invalidates(earlier) {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (f *Fitter) newJob(selected selection) *worker.Job {
	p := selected.plan
	job := &worker.Job{
		Schemas: []string{p.table.Schema}, RevisionIndex: selected.selectRevision().GetNumber() - 1,
		ColluderCount: p.membership.ColluderCount, Limits: worker.Limits{MemoryLimit: f.MemoryLimit},
		CacheDirectory: string(f.getVoteDirectory(p.table.Name)),
	}
	for _, later := range p.table.LaterRevisions {
		job.Schemas = append(job.Schemas, later.Schema)
	}
	for index, generators := range selected.generators {
		publisher := aggregate.Publisher{
			Site: p.publishers[index].site, RevisionIndex: generators[0].Revision.GetNumber() - 1,
		}
		for _, generator := range generators {
			source := aggregate.Generator{
				ID:       generator.ID,
				Epsilon:  generator.Cost.Epsilon(),
				RowCount: countRows(generator.Batches),
			}
			for _, b := range generator.Batches {
				source.FileDigests = append(source.FileDigests, b.FileDigest)
			}
			publisher.Generators = append(publisher.Generators, source)
		}
		job.Publishers = append(job.Publishers, publisher)
		if !slices.Contains(job.HeldRevisionIndexes, publisher.RevisionIndex) {
			job.HeldRevisionIndexes = append(job.HeldRevisionIndexes, publisher.RevisionIndex)
		}
	}
	return job
}

func newRegistration(selected selection, result *aggregate.Result) protocol.ModelRegistration {
	p := selected.plan
	registration := protocol.ModelRegistration{
		Table: p.table.Name, ColluderCount: p.membership.ColluderCount, PreviousModelIndex: p.previous.Index,
		Classes: result.Classes, ColumnShifts: result.ColumnShifts, Refusal: result.Refusal,
		Revision: selected.selectRevision(),
	}
	for _, generator := range slices.Concat(selected.generators...) {
		for _, b := range generator.Batches {
			registration.SourceIndexes = append(registration.SourceIndexes, b.Index)
		}
	}
	slices.Sort(registration.SourceIndexes)
	registration.ShiftBounds = result.ShiftBounds
	registration.Deviations = result.Deviations
	for index := range registration.ShiftBounds {
		registration.ShiftBounds[index].Version = protocol.ShiftBoundVersion
	}
	return registration
}

func (s selection) selectRevision() protocol.SchemaRevision {
	held := make([]protocol.SchemaRevision, len(s.generators))
	for index, generators := range s.generators {
		held[index] = generators[0].Revision
	}
	return protocol.SelectViewRevision(held, s.plan.membership.ColluderCount)
}

func (s selection) describeFile(fileDigest digest.Digest) string {
	for index, generators := range s.generators {
		for _, generator := range generators {
			for _, b := range generator.Batches {
				if b.FileDigest == fileDigest {
					return fmt.Sprintf("release %s of %s", b.ReleaseID, s.plan.publishers[index].site)
				}
			}
		}
	}
	return "file " + fileDigest.String()
}
