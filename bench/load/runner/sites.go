package runner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/bench/load/models"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/generator"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/exchangeclient"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/link"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// maxFitCount bounds the training time of a site that uses many generators. Further generators
// reuse these fits, each under its own artifact ID, charge and sampling secret.
const maxFitCount = 2

// site is one hospital of this runner. An honest site is a 'cirrus site run' process, and a
// colluder runs inside the runner.
type site struct {
	name       string
	isColluder bool
	state      *state.Site
	exchange   *exchangeclient.Client
	// generators holds each table's generators in their order of use.
	generators map[string][]protocol.Charge
	references []protocol.Charge
	// publishedGeneratorIDs lists the generators with a batch from before the load.
	publishedGeneratorIDs []digest.Digest
	// samplers holds each table's first generator, for the batches that the runner samples itself.
	samplers map[string]func() (generator.Generator, error)
}

func getSchema(table string) *schema.Schema {
	if table == workload.TableScans {
		return simulator.ScanSchema().ResolveEncoding(schema.EncodingCompact)
	}
	if table == workload.TableStays {
		return simulator.CourseSchema()
	}
	return simulator.LabSchema()
}

// prepareSites returns once every honest site of every runner has calibrated every table.
func (r *runner) prepareSites(ctx context.Context) error {
	w := r.Workload
	r.schedule = slices.DeleteFunc(
		w.BuildSchedule(),
		func(publish workload.ScheduledPublish) bool { return !r.isLocalIndex(publish.SiteIndex) },
	)
	processes, err := r.joinSites(ctx)
	if err != nil {
		return err
	}
	slog.Info("training or loading models", "sites", len(r.sites), "cache", r.CacheDirectory)
	cache := &models.Cache{Directory: r.CacheDirectory}
	// A fit uses several cores itself, and one to scans holds all images in memory.
	err = applyConcurrently(
		ctx,
		slices.Sorted(maps.Keys(r.sites)),
		runtime.GOMAXPROCS(0)/2+1,
		func(ctx context.Context, index int) error {
			return r.installArtifacts(ctx, cache, index)
		},
	)
	if err != nil {
		return err
	}
	slog.Info("starting sites and calibrating")
	r.startVoting(ctx)
	err = errors.Join(r.startProcesses(ctx, processes), cache.RemoveUnusedModels())
	for _, table := range w.ListTables() {
		if err == nil {
			err = localcluster.WaitForCalibration(
				ctx,
				r.operator,
				table,
				w.CountHonestSites(),
				min(setupTimeout, time.Duration(r.RunnerCount)*5*time.Minute),
			)
		}
	}
	return err
}

// joinSites returns the processes of the honest sites.
func (r *runner) joinSites(ctx context.Context) (processes []*localcluster.Process, err error) {
	config := localcluster.Config{
		SiteCap:     r.Workload.GetCap(),
		MinRowCount: min(r.Workload.Publish.RowsPerBatch/2, batch.DefaultMinRowCount),
	}
	for _, table := range r.Workload.ListTables() {
		config.Schemas = append(config.Schemas, getSchema(table))
	}
	for index := r.RunnerIndex; index < len(r.siteNames); index += r.RunnerCount {
		config.SiteNames = append(config.SiteNames, r.siteNames[index])
	}
	if err := repeatWhileContended(ctx, func() error {
		return r.cluster.AddMembers(ctx, r.operator, config, r.readerName, r.auditorName)
	}); err != nil {
		return nil, err
	}
	for _, name := range config.SiteNames {
		if rule := r.Workload.Cluster.Accounting; rule != "" {
			limits := protocol.Limits{Site: name, Cap: budget.Cap{Accounting: rule}}
			if _, err := rpc.CallLeader(ctx, r.operator, protocol.SetLimits, limits); err != nil {
				return nil, fmt.Errorf("set cluster.accounting: %w", err)
			}
		}
		index := slices.Index(r.siteNames, name)
		process := r.cluster.FindProcess(name)
		if r.Workload.IsColluder(index) {
			err = r.injector.AddClient(process.Directory, r.Workload.Cluster.GetZone(protocol.RoleSite, index))
		} else {
			processes, err = append(processes, process), r.injector.AddProcess(process, index)
		}
		local, openError := openSite(process, r.Workload.IsColluder(index))
		if err := errors.Join(err, openError); err != nil {
			return nil, err
		}
		r.sites[index] = local
	}
	return processes, r.injector.AddClient(r.cluster.GetProfileDirectory(r.readerName), r.getReaderZone(r.RunnerIndex))
}

// repeatWhileContended repeats operator commands that lost their turn to those of other runners.
func repeatWhileContended(ctx context.Context, runCommands func() error) error {
	return localcluster.WaitUntil(ctx, setupTimeout, "the other runners' operator commands", func() (bool, error) {
		if err := runCommands(); !protocol.IsTransient(err) {
			return err == nil, err
		}
		return false, nil
	})
}

func openSite(process *localcluster.Process, isColluder bool) (opened *site, err error) {
	opened = &site{
		name: process.Name, isColluder: isColluder,
		generators: map[string][]protocol.Charge{}, samplers: map[string]func() (generator.Generator, error){},
	}
	if opened.state, err = state.Open(process.Directory); err == nil {
		opened.exchange, err = exchangeclient.Open(opened.state)
	}
	if err == nil {
		// The runner observes the site across faults that replace its directory, which ends a guard's connections.
		opened.exchange.RPC.Identity.DialConnection = link.DialConnection
	}
	return opened, err
}

func (r *runner) installArtifacts(ctx context.Context, cache *models.Cache, siteIndex int) error {
	local := r.sites[siteIndex]
	// Without a local cap, the site keeps trying past its cap at the exchange.
	unlimitedCap, _ := budget.New(1e6, 0.1) // The constants are in range.
	if err := local.state.SetCap(budget.Cap{Budget: unlimitedCap}); err != nil {
		return err
	}
	for _, table := range r.Workload.ListTables() {
		generatorCount := 1
		for _, publish := range r.schedule {
			if publish.SiteIndex == siteIndex && publish.Table == table {
				generatorCount = publish.GeneratorIndex + 1
			}
		}
		key := models.Key{Schema: getSchema(table), SiteIndex: siteIndex, Cost: r.Workload.GetFitCost()}
		if err := local.installTable(cache, key, generatorCount); err != nil {
			return err
		}
	}
	if local.isColluder {
		return local.chargeReferences(ctx)
	}
	return nil
}

func (s *site) installTable(cache *models.Cache, key models.Key, generatorCount int) error {
	key.Kind = protocol.ArtifactReference
	references, err := s.ensureArtifacts(cache, key, 1)
	if err != nil {
		return err
	}
	s.references = append(s.references, references[0])
	key.Kind = protocol.ArtifactGenerator
	generators, err := s.ensureArtifacts(cache, key, generatorCount)
	s.generators[key.Schema.Name] = generators
	s.samplers[key.Schema.Name] = sync.OnceValues(func() (generator.Generator, error) {
		artifact, err := s.state.LoadArtifact(generators[0].ArtifactID)
		if err != nil {
			return nil, err
		}
		return kind.LoadGenerator(key.Schema, artifact.Model)
	})
	return err
}

// ensureArtifacts creates artifacts until the site has count of them, and returns them newest
// first. A site charges and calibrates only its newest generator by itself, so the others are
// charged on first use, while the clock runs.
func (s *site) ensureArtifacts(cache *models.Cache, key models.Key, count int) (charges []protocol.Charge, err error) {
	artifacts, err := s.state.ListArtifacts()
	if err != nil {
		return nil, err
	}
	artifacts = slices.DeleteFunc(artifacts, func(artifact state.ArtifactInfo) bool {
		return artifact.Kind != key.Kind || artifact.Table != key.Schema.Name
	})
	var fits []state.Fit
	for index := len(artifacts); index < count; index++ {
		fitKey := key
		fitKey.FitIndex = (count - 1 - index) % maxFitCount
		fits = append(
			fits,
			state.Fit{
				Kind:       key.Kind,
				Cost:       key.Cost,
				BuildModel: func() ([]byte, error) { return cache.LoadModel(fitKey) },
			},
		)
	}
	created, err := s.state.CreateArtifacts(key.Schema, fits...)
	for _, artifact := range slices.Backward(append(artifacts, created...)) {
		charges = append(
			charges,
			protocol.Charge{ArtifactID: artifact.ID, Kind: key.Kind, Table: artifact.Table, Cost: artifact.Cost},
		)
	}
	return charges, err
}

// applyConcurrently runs action on up to limit items at once, and stops at the first error.
func applyConcurrently[Item any](
	ctx context.Context,
	items []Item,
	limit int,
	action func(context.Context, Item) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, item := range items {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return action(ctx, item)
		})
	}
	return group.Wait()
}
