// Package demo takes simulated hospitals through the main job on a temporary local cluster.
package demo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/reader/learner"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/site/exchangeclient"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/site/training"
)

const (
	nodeCount           = 3
	siteCount           = 8
	patientCount        = 50_000
	testPatientCount    = 5_000
	batchesPerSite      = 2
	epsilonPerFit       = 1
	trainingSeed        = 1
	testSeed            = 2
	mislabeledSiteIndex = siteCount - 1
	stepTimeout         = 2 * time.Minute
)

// Result is the outcome of the demo.
type Result struct {
	AcceptedCount int `json:"accepted_batches"`
	// PoisonedRelease is the batch of the hospital with swapped labels.
	PoisonedRelease protocol.Release `json:"poisoned_release"`
	Version         int64            `json:"version"`
	// Synthetic and Real describe models trained on the pool and on the raw records.
	Synthetic learner.Metrics `json:"synthetic"`
	Real      learner.Metrics `json:"real"`
}

type demo struct {
	Result
	cluster   *localcluster.Cluster
	schema    *schema.Schema
	printLine func(format string, arguments ...any)
	// realExamples holds the correctly labeled records, which only a simulation can pool.
	realExamples []learner.Examples
}

// Run reports each step through printLine. It stops its processes and deletes its files.
func Run(ctx context.Context, printLine func(format string, arguments ...any)) (_ *Result, err error) {
	directory, err := os.MkdirTemp("", "cirrus-demo-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	d := &demo{schema: simulator.LabSchema(), printLine: printLine}
	if d.cluster, err = localcluster.Open(directory); err != nil {
		return nil, err
	}
	defer func() {
		err = errors.Join(
			err,
			localcluster.ApplyToProcesses(
				d.cluster.ListProcesses(localcluster.ProcessRoles...),
				(*localcluster.Process).Kill,
			),
		)
	}()
	for _, step := range []func(context.Context) error{
		d.startCluster, d.trainSites, d.publishBatches, d.publishPoison, d.killLeader, d.trainModel,
	} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return &d.Result, nil
}

func (d *demo) startCluster(ctx context.Context) error {
	d.printLine(
		"1. Starting %d coordinators, %d storage nodes and %d hospitals, each in its own process.",
		nodeCount,
		nodeCount,
		siteCount,
	)
	return d.cluster.Start(ctx, localcluster.Config{
		CoordinatorCount: nodeCount,
		StorageNodeCount: nodeCount,
		SiteNames: localcluster.ListSiteNames(
			siteCount,
		),
		SiteCap: state.GetDefaultCap(),
		Schemas: []*schema.Schema{d.schema},
	})
}

func (d *demo) trainSites(ctx context.Context) error {
	d.printLine("2. Each hospital trains a private generator and a screening reference on its own")
	d.printLine("   %d simulated patients, at epsilon %d each.", patientCount, epsilonPerFit)
	cost, _ := budget.New(epsilonPerFit, budget.DefaultDelta) // The constants are in range.
	for index, process := range d.cluster.ListProcesses(protocol.RoleSite) {
		site, err := state.Open(process.Directory)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if _, err := training.Train(
			site,
			d.simulateRecords(index),
			training.Options{GeneratorCost: cost, ReferenceCost: cost},
		); err != nil {
			return err
		}
	}
	operator, err := d.cluster.OpenOperator()
	if err != nil {
		return err
	}
	defer operator.Close()
	return localcluster.WaitForCalibration(ctx, operator, d.schema.Name, siteCount, stepTimeout)
}

func (d *demo) simulateRecords(siteIndex int) *dataset.Dataset {
	data := simulator.Simulate(d.schema, trainingSeed, siteIndex, patientCount)
	if siteIndex != mislabeledSiteIndex {
		d.realExamples = append(d.realExamples, learner.Examples{Columns: data.Columns})
		return data
	}
	for row := range data.Labels() {
		data.Labels()[row] ^= 1
	}
	return data
}

// publishRelease returns the release with its verdict.
func (d *demo) publishRelease(ctx context.Context, siteIndex, number int) (protocol.Release, error) {
	directory := d.cluster.ListProcesses(protocol.RoleSite)[siteIndex].Directory
	request := agent.PublishRequest{Table: d.schema.Name, ReleaseID: fmt.Sprintf("demo-%d", number)}
	release, publishError := agent.Control{Directory: directory}.PublishBatch(ctx, request)
	site, err := state.Open(directory)
	if err := errors.Join(publishError, err); err != nil {
		return release, err
	}
	connection, err := exchangeclient.Open(site)
	if err != nil {
		return release, err
	}
	defer connection.Close()
	return connection.WaitForVerdict(ctx, release)
}

func (d *demo) publishBatches(ctx context.Context) error {
	d.printLine(
		"3. %d hospitals publish batches of %d synthetic rows. Other hospitals screen each one.",
		mislabeledSiteIndex,
		batch.DefaultRowCount,
	)
	const batchCount = batchesPerSite * mislabeledSiteIndex
	start := time.Now()
	for index := range batchCount {
		release, err := d.publishRelease(ctx, index%mislabeledSiteIndex, index+1)
		if err != nil {
			return err
		}
		if release.State == protocol.StateAccepted {
			d.AcceptedCount++
		}
	}
	d.printLine(
		"   %d of %d accepted, in %d ms each on average.",
		d.AcceptedCount,
		batchCount,
		time.Since(start).Milliseconds()/batchCount,
	)
	return nil
}

func (d *demo) publishPoison(ctx context.Context) (err error) {
	d.printLine("4. The last hospital publishes a poisoned batch: its %s labels are swapped.", d.schema.Label)
	if d.PoisonedRelease, err = d.publishRelease(ctx, mislabeledSiteIndex, 1); err != nil {
		return err
	}
	if d.PoisonedRelease.State != protocol.StateRejected {
		return fmt.Errorf("the poisoned batch was %s; expected a rejection", d.PoisonedRelease.State)
	}
	firstSentence, _, _ := strings.Cut(d.PoisonedRelease.Reason, ".")
	d.printLine("   Rejected: %s.", firstSentence)
	return nil
}

func (d *demo) killLeader(ctx context.Context) error {
	leader := d.cluster.FindProcess(d.cluster.GetStatus(ctx).Leader)
	storageNode := d.cluster.ListProcesses(protocol.RoleStorage)[nodeCount-1]
	if leader == nil {
		return errors.New("the coordinators have no leader")
	}
	d.printLine(
		"5. Killing the leader, %s, and %s. The first hospital then retries its first release.",
		leader.Name,
		storageNode.Name,
	)
	if err := errors.Join(leader.Kill(), storageNode.Kill()); err != nil {
		return err
	}
	start := time.Now()
	release, err := d.publishRelease(ctx, 0, 1)
	if err == nil {
		d.printLine(
			"   After %d ms it has the original outcome, not a second batch: %s in version %d.",
			time.Since(start).Milliseconds(),
			release.State,
			release.Version,
		)
	}
	return err
}
