package agent

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/generator"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/exchangeclient"
	"cirrus.example/cirrus/internal/site/state"
)

// countingGenerator reports each batch that it allocates.
type countingGenerator struct {
	generator.Generator
	sampled chan<- struct{}
}

func (g countingGenerator) Sample(_ [32]byte, rowCount int) *batch.Batch {
	if g.sampled != nil {
		g.sampled <- struct{}{}
	}
	return batch.New(testSchema, rowCount)
}

var (
	testSchema    = simulator.LabSchema()
	testGenerator = state.ArtifactInfo{ID: digest.Digest{1}, Table: "labs"}
)

func newTestPublisher(t *testing.T, exchange publishExchange, sampled chan<- struct{}) *publisher {
	generators := newModelCache(t.Context(), nil, protocol.ArtifactGenerator, kind.LoadGenerator)
	generators.models.Add(testGenerator.ID, &chargedModel[generator.Generator]{
		ArtifactInfo: testGenerator, schema: testSchema, model: countingGenerator{sampled: sampled},
	})
	return &publisher{exchange: exchange, generators: generators}
}

func publishTestBatch(ctx context.Context, p *publisher, index int) error {
	_, err := p.publishBatch(ctx, PublishRequest{
		Table: testGenerator.Table, GeneratorID: testGenerator.ID, ReleaseID: fmt.Sprint(index), RowCount: 1,
	}, false)
	return err
}

// The storage node never answers, so no publish ends before its context does.
func TestPublisherBoundsItsBatchesAndRefusesTheExcessUnsampled(t *testing.T) {
	const excessCount = 10
	cluster := coordinatortest.Start(t, 1, 1)
	directory := t.TempDir()
	require.NoError(t, JoinAlliance(t.Context(), directory, cluster.InviteMember("site", protocol.RoleSite)))
	site, err := state.Open(directory)
	require.NoError(t, err)
	client, err := exchangeclient.Open(site)
	require.NoError(t, err)
	defer client.Close()
	sampled := make(chan struct{}, maxPublishCount+excessCount)
	p := newTestPublisher(t, client, sampled)

	ctx, cancel := context.WithCancel(t.Context())
	var publishes sync.WaitGroup
	defer publishes.Wait()
	defer cancel()
	failures := make(chan error, maxPublishCount+excessCount)
	for index := range maxPublishCount + excessCount {
		publishes.Go(func() {
			failures <- publishTestBatch(ctx, p, index)
		})
	}
	for range excessCount {
		refusal := protocol.ConvertError(<-failures)
		// On a loaded machine, the excess may arrive when the node's silence already counts as an outage.
		require.Contains(t, refusal.Message, "too many publishes in progress")
		require.Positive(t, refusal.RetryAfterMs)
	}
	for range 8 {
		<-sampled
	}
	require.Empty(t, sampled)
	require.Empty(t, failures)
}
