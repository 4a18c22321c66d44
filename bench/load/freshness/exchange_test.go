package freshness

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/bench/load/models"
	"cirrus.example/cirrus/internal/base/parallel"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/generator"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/transfer"
)

const (
	nodeCount = 5
	// trainedGeneratorCount bounds the setup. The sites sample these generators with their own seeds.
	trainedGeneratorCount = 6
	concurrentUploadCount = 8
)

// exchange is real coordinators and storage nodes in this process, and sites that pass every batch.
type exchange struct {
	*coordinatortest.Cluster
	b            *testing.B
	sites        []*coordinatortest.Site
	generators   []generator.Generator
	releaseCount atomic.Int64
}

func startExchange(b *testing.B, tableSchema *schema.Schema, siteCount int) *exchange {
	e := &exchange{b: b, generators: make([]generator.Generator, trainedGeneratorCount)}
	cache := &models.Cache{Directory: *cacheDirectory}
	require.NoError(b, parallel.RunFallibleTasks(len(e.generators), func(index int) error {
		key := models.Key{
			Schema:    tableSchema,
			Kind:      protocol.ArtifactGenerator,
			SiteIndex: index,
			Cost:      ledgertest.ArtifactCost,
		}
		encoded, err := cache.LoadModel(key)
		if err == nil {
			e.generators[index], err = kind.LoadGenerator(tableSchema, encoded)
		}
		return err
	}))
	e.Cluster = coordinatortest.StartWithConfig(b, coordinatortest.Config{
		CoordinatorCount: nodeCount, StorageCount: nodeCount, StorageMode: coordinatortest.FullStorage,
	})
	e.sites = e.AddSites(tableSchema, siteCount)
	e.StartValidators(e.sites, nil)
	return e
}

// publishFromSites has each of the first siteCount sites publish batchCount batches.
func (e *exchange) publishFromSites(siteCount, batchCount int, manifest protocol.Manifest) {
	var uploads errgroup.Group
	uploads.SetLimit(concurrentUploadCount)
	for siteIndex := range siteCount {
		uploads.Go(func() (err error) {
			own := manifest
			own.GeneratorID = e.sites[siteIndex].GeneratorID
			for index := 0; index < batchCount && err == nil; index++ {
				_, err = e.publishBatch(siteIndex, own)
			}
			return err
		})
	}
	require.NoError(e.b, uploads.Wait())
}

// publishBatch completes manifest, and returns the batch's index in the pool log.
func (e *exchange) publishBatch(siteIndex int, manifest protocol.Manifest) (int64, error) {
	site := e.sites[siteIndex]
	manifest.ReleaseID = fmt.Sprint("release-", e.releaseCount.Add(1))
	rows := e.generators[siteIndex%len(e.generators)].Sample(digest.Sum([]byte(manifest.ReleaseID)), manifest.RowCount)
	content := rows.EncodeUpload().Content
	manifest.Site = site.Name
	manifest.Table = site.Table
	manifest.ContentDigest = digest.Sum(content)
	nodes := transfer.NewNodes(site.Client)
	nodes.SetAddresses(rpc.ListAddresses(e.StorageNodes))
	for {
		_, err := nodes.UploadBatch(e.b.Context(), protocol.Sign(site.SigningKey, manifest), content)
		if err == nil {
			break
		}
		delay, isRetryable := rpc.GetOverloadDelay(err)
		if !isRetryable || rpc.Sleep(e.b.Context(), delay) != nil {
			return 0, err
		}
	}
	release, err := site.WaitForVerdict(e.b.Context(), manifest.ReleaseID)
	if err == nil && release.State == protocol.StateRejected {
		err = fmt.Errorf("%s of %s was rejected: %s", release.ReleaseID, site.Name, release.Reason)
	}
	return release.Version - 1, err
}
