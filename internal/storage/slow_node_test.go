package storage_test

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// blockingInspector keeps an upload waiting until ctx ends, and then fails it.
type blockingInspector struct {
	screen.Inspector
	ctx context.Context
}

func (i blockingInspector) Inspect(*batch.Batch) check.Statistics {
	<-i.ctx.Done()
	panic("injected failure")
}

// A site hedges an upload as soon as the reports end.
func TestSlowNodeStopsReportingProgressWhileItsPeersAreIdle(t *testing.T) {
	c := startCluster(t, 3)
	slow := c.Storage[0]
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	waiting := c.NewUpload(c.Sites[0])
	slow.Server.ReplaceInspector(waiting.Manifest, blockingInspector{ctx: ctx})

	// registrationCount is that of the other uploads since the last report.
	var reportCount, registrationCount atomic.Int64
	trace := &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
		if status == http.StatusProcessing {
			reportCount.Add(1)
			registrationCount.Store(0)
		}
		return nil
	}}
	background.Go(func() {
		header := http.Header{
			protocol.ManifestHeader: {rpc.EncodeHeader(protocol.Sign(waiting.Publisher.SigningKey, waiting.Manifest))},
		}
		response, err := waiting.Publisher.Client.Send(httptrace.WithClientTrace(ctx, trace), http.MethodPost, slow.Address,
			protocol.UploadRoute.Path, header, bytes.NewReader(waiting.Content))
		if !assert.ErrorIs(t, ctx.Err(), context.Canceled, "the upload ended early: %v", err) && err == nil {
			assert.NoError(t, response.Body.Close())
		}
	})
	for deadline := time.Now().Add(waitTimeout); registrationCount.Load() < 10; time.Sleep(2 * waitInterval) {
		require.True(t, time.Now().Before(deadline), "the node still reports progress, %d times", reportCount.Load())
		_, err := c.NewUpload(c.Sites[1+registrationCount.Load()%2]).Send(c.t.Context(), slow.Address)
		require.NoError(t, err)
		registrationCount.Add(1)
	}
}
