package storage_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/textproto"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/storage/admission"
	"cirrus.example/cirrus/internal/transport/filecache"
	"cirrus.example/cirrus/internal/transport/link"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// stalledBody reports that the node asked for it, and then yields nothing until ctx ends.
type stalledBody struct {
	ctx      context.Context
	admitted chan<- error
}

func (b stalledBody) ReadAt([]byte, int64) (int, error) {
	b.admitted <- nil
	<-b.ctx.Done()
	return 0, b.ctx.Err()
}

func TestOneSiteCannotTakeAllUploadMemory(t *testing.T) {
	c := startCluster(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	var uploads sync.WaitGroup
	defer uploads.Wait()
	defer cancel()
	u := c.NewUpload(c.Sites[0])
	manifest := rpc.EncodeHeader(protocol.Sign(u.Publisher.SigningKey, u.Manifest))
	var refusal error
	for count := 0; refusal == nil; count++ {
		require.Less(t, count, 256)
		outcomes := make(chan error, 2)
		uploads.Go(func() {
			header := http.Header{protocol.ManifestHeader: {manifest}, "Expect": {"100-continue"}}
			body := io.NewSectionReader(stalledBody{ctx, outcomes}, 0, int64(len(u.Content)))
			_, err := u.Publisher.Client.Send(
				ctx,
				http.MethodPost,
				c.Storage[0].Address,
				protocol.UploadRoute.Path,
				header,
				body,
			)
			outcomes <- err
		})
		refusal = <-outcomes
	}
	requireCode(t, protocol.CodeOverloaded, refusal)
	require.Positive(t, protocol.ConvertError(refusal).RetryAfterMs)
	_, err := c.NewUpload(c.Sites[1]).SendOnce(c.t.Context(), c.Storage[0].Address)
	require.NoError(t, err)
}

func TestUploadsAndReadsWaitForAFullWindow(t *testing.T) {
	t.Run("24 uploads of 24 sites", func(t *testing.T) {
		var sites []string
		for index := range 24 {
			sites = append(sites, fmt.Sprint("other-", index))
		}
		startCluster(t, 1).requireWaitBehindUploads(sites)
	})
	t.Run("24 uploads of one site", func(t *testing.T) {
		c := startCluster(t, 1)
		c.requireWaitBehindUploads(slices.Repeat([]string{c.Sites[0].Name}, 24))
	})
}

// requireWaitBehindUploads starts an upload for each element of sites. An upload of the first site of the
// cluster must then wait for one of them, and a read for more.
func (c *testCluster) requireWaitBehindUploads(sites []string) {
	t := c.t
	node := c.Storage[0]
	fileDigest := c.publishBatches(node, 1).FileDigest
	controller := node.Server.GetAdmission()
	// A smaller window must fail the set-up, and not block it.
	setupContext, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var occupants []*admission.Permit
	for _, site := range sites {
		permit, err := controller.WaitForPermit(setupContext, admission.PermitRequest{Site: site})
		require.NoError(t, err)
		permit.EnterStage(admission.StageStoring)
		occupants = append(occupants, permit)
	}
	reserved, err := controller.StartResponse(
		t.Context(),
		httptest.NewRecorder(),
		link.Socket{},
		admission.ClassReader,
		"other",
	)
	require.NoError(t, err)

	uploaded := make(chan error, 1)
	downloaded := make(chan error, 1)
	u := c.NewUpload(c.Sites[0])
	go func() {
		_, err := u.SendOnce(c.t.Context(), node.Address)
		uploaded <- err
	}()
	interimResponses := make(chan struct{}, 1000)
	ctx := httptrace.WithClientTrace(
		t.Context(),
		&httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
			interimResponses <- struct{}{}
			return nil
		}},
	)
	go func() {
		_, err := downloadPath(ctx, c.Reader, node.Address, rpc.ExpandPath(protocol.FileRoute, fileDigest), "")
		downloaded <- err
	}()
	for range 4 {
		select {
		case <-interimResponses:
		case err := <-uploaded:
			require.Fail(t, "the upload did not wait", "%v", err)
		case err := <-downloaded:
			require.Fail(t, "the read did not wait", "%v", err)
		}
	}

	occupants[0].EnterStage(admission.StageFailed)
	require.NoError(t, <-uploaded)
	require.Empty(t, downloaded, "the room went to the upload")
	for _, upload := range occupants[1:] {
		upload.EnterStage(admission.StageFailed)
	}
	require.NoError(t, <-downloaded)
	reserved.Finish()
}

// slowShardListener's connections hold shards back while isHolding, and let heartbeats pass.
type slowShardListener struct {
	net.Listener
	isHolding *atomic.Bool
}

type slowShardConnection struct {
	net.Conn
	isHolding *atomic.Bool
}

func (l slowShardListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return slowShardConnection{connection, l.isHolding}, err
}

func (c slowShardConnection) Read(buffer []byte) (int, error) {
	const maxControlMessageSize = 4000
	size, err := c.Conn.Read(buffer)
	for size > maxControlMessageSize && c.isHolding.Load() {
		time.Sleep(waitInterval)
	}
	return size, err
}

func (c *testCluster) findLayout(release protocol.Release) (found protocol.Layout) {
	for _, layout := range c.listLayouts() {
		if layout.FileDigest == release.FileDigest {
			found = layout
		}
	}
	return found
}

func TestWriteDoesNotWaitForTwoSlowNodes(t *testing.T) {
	c := startCluster(t, 5)
	var isHolding atomic.Bool
	for _, node := range c.Storage[3:] {
		node.Stop()
		node.Serve(slowShardListener{c.OpenListener(node.Address), &isHolding})
	}
	c.waitForFullRedundancy(c.Storage...)
	// The first node must have noticed that the others are back.
	c.WaitUntil(func(t *assert.CollectT) { require.Equal(t, 5, c.Storage[0].Server.CountWritableNodes()) })
	isHolding.Store(true)
	defer isHolding.Store(false)
	var layout protocol.Layout
	err := c.Storage[0].Server.StoreFile(
		t.Context(),
		filecache.NewFile(make([]byte, 200_000)),
		func(_ context.Context, written protocol.Layout) error {
			layout = written
			return nil
		},
	)
	require.NoError(t, err)
	require.Equal(t, 1, layout.DataShardCount, "two data shards need a slow node for their quorum")
	for _, node := range c.Storage[3:] {
		require.True(t, c.Storage[0].Server.WasLate(node.Name), "the hedge, and not a timeout, ended the wait")
	}
}

func TestShardStreamStoresOnlyIntactShardsForThisNode(t *testing.T) {
	c := startCluster(t, 3)
	node := c.Storage[0]
	shard := []byte("shard")
	_, err := c.Reader.OpenStream(t.Context(), node.Address, protocol.ShardStreamRoute)
	requireCode(t, protocol.CodeForbidden, err)
	stream, err := c.OpenClient(c.Storage[1].Name).OpenStream(t.Context(), node.Address, protocol.ShardStreamRoute)
	require.NoError(t, err)
	defer stream.Close()
	shardDigest := erasure.ComputeShardDigest(shard)
	for index, sent := range []struct {
		receiver    string
		shardDigest uint64
		isStored    bool
	}{{c.Storage[2].Name, shardDigest, false}, {node.Name, shardDigest + 1, false}, {node.Name, shardDigest, true}} {
		frame := protocol.ShardFrame{
			ID:     uint64(index + 1),
			Size:   len(shard),
			Header: fmt.Sprintf("%s %016x", sent.receiver, sent.shardDigest),
		}
		require.NoError(t, stream.Send(frame, rpc.Payload(shard)))
		var receipt protocol.ShardReceipt
		require.NoError(t, stream.Receive(&receipt, 4096))
		require.Equal(t, frame.ID, receipt.ID)
		require.Equal(t, sent.isStored, receipt.Failure == "", receipt.Failure)
	}
	require.NoError(t, stream.Send(protocol.ShardFrame{ID: 4, Size: protocol.MaxStreamedShardSize + 1}))
	require.Error(t, stream.Receive(new(protocol.ShardReceipt), 4096))
}

func TestUploadIsSpooledWhileSlowSendersHoldAllMemory(t *testing.T) {
	c := startCluster(t, 1)
	controller := c.Storage[0].Server.GetAdmission()
	for index, size := 0, int64(64<<20); size > 0; index++ {
		upload, err := controller.Admit(t.Context(), fmt.Sprint("colluder-", index), size)
		require.NoError(t, err)
		if upload.IsSpooled() {
			size /= 2
		}
	}
	c.RowCount = 100_000 // The body takes several chunks.
	c.publishBatches(c.Storage[0], 2)
	c.requireAllFiles(c.Storage[0])
	damaged := c.NewUpload(c.Sites[0])
	damaged.Content[len(damaged.Content)-1] ^= 1
	_, err := damaged.SendOnce(t.Context(), c.Storage[0].Address)
	requireCode(t, protocol.CodeInvalid, err)
	leftovers, err := filepath.Glob(filepath.Join(c.Storage[0].DataDirectory, "shards", "spool-*"))
	require.NoError(t, err)
	require.Empty(t, leftovers)
}

// slowReader takes readDelay for each read.
type slowReader struct {
	io.ReaderAt
	readDelay time.Duration
}

func (r slowReader) ReadAt(output []byte, offset int64) (int, error) {
	time.Sleep(r.readDelay)
	return r.ReaderAt.ReadAt(output, offset)
}

func TestNodeTakesACompressedBodyAndReportsThatItArrivesSlowly(t *testing.T) {
	c := startCluster(t, 1)
	c.RowCount = 100_000 // The body takes several frames.
	upload := c.NewUpload(c.Sites[0])
	compressed := batch.CompressUpload(upload.Content, upload.RowCount)
	require.NotNil(t, compressed)
	var statuses []int
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{
		Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
			statuses = append(statuses, status)
			return nil
		},
	})
	send := func(content []byte, readDelay time.Duration) (release protocol.Release, err error) {
		header := http.Header{
			protocol.ManifestHeader: {rpc.EncodeHeader(protocol.Sign(upload.Publisher.SigningKey, upload.Manifest))},
			"Content-Encoding":      {protocol.UploadEncoding},
		}
		body := io.NewSectionReader(slowReader{bytes.NewReader(content), readDelay}, 0, int64(len(content)))
		response, err := upload.Publisher.Client.Send(
			ctx, http.MethodPost, c.Storage[0].Address, protocol.UploadRoute.Path, header, body)
		if err == nil {
			err = rpc.ReadResponse(response, &release)
		}
		return release, err
	}
	for _, malformed := range [][]byte{{0xff, 0xff, 0}, {2, 0, 0xff, 0xff}} {
		_, err := send(malformed, 0)
		requireCode(t, protocol.CodeInvalid, err)
	}
	statuses = nil
	release, err := send(compressed, 200*time.Millisecond)
	require.NoError(t, err)
	require.Equal(t, upload.Manifest, release.Manifest)
	require.Equal(t, http.StatusProcessing, statuses[0])
}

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
		response, err := waiting.Publisher.Client.Send(
			httptrace.WithClientTrace(ctx, trace),
			http.MethodPost,
			slow.Address,
			protocol.UploadRoute.Path,
			header,
			bytes.NewReader(waiting.Content),
		)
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

// panickingInspector dereferences its nil interface in every method.
type panickingInspector struct{ screen.Inspector }

func TestInspectionPanicRefusesOnlyItsUpload(t *testing.T) {
	c := startCluster(t, 1)
	node := c.Storage[0]
	upload := c.NewUpload(c.Sites[0])
	node.Server.ReplaceInspector(upload.Manifest, panickingInspector{})
	_, err := upload.Send(c.t.Context(), node.Address)
	requireCode(t, protocol.CodeInvalid, err)
	require.ErrorContains(t, err, "failed to inspect")
	require.Equal(t, protocol.StateAccepted, c.publishUpload(node, c.NewUpload(c.Sites[1])).State)
}

// congestNode keeps an upload waiting for a permit of node, until the result is called.
func (c *testCluster) congestNode(node *testNode) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	controller := node.Server.GetAdmission()
	var uploads sync.WaitGroup
	for index := range 49 {
		uploads.Go(func() {
			permit, err := controller.WaitForPermit(ctx, admission.PermitRequest{Site: fmt.Sprint("other-", index)})
			if err == nil {
				permit.EnterStage(admission.StageStoring)
				<-ctx.Done()
				permit.EnterStage(admission.StageFailed)
			}
		})
	}
	c.WaitUntil(func(t *assert.CollectT) { require.True(t, controller.IsCongested()) })
	return func() {
		cancel()
		uploads.Wait()
	}
}

func TestCongestedNodeRepairsOnlyTheFilesThatLackAQuorum(t *testing.T) {
	c := startCluster(t, 5)
	c.waitForFullRedundancy(c.Storage...)
	node := c.Storage[4]
	node.Stop()
	c.publishBatches(c.Storage[0], 1)
	// The node learns of the file only once it is congested.
	c.StopCoordinator(0)
	for _, other := range c.Storage[:4] {
		other.Stop()
	}
	node.Restart()
	stopCongestion := c.congestNode(node)
	defer stopCongestion()
	c.RestartCoordinator(0)
	for _, other := range c.Storage[:3] {
		other.Restart()
	}
	// Three of the four shards answer, which is less than a quorum.
	c.WaitUntil(func(t *assert.CollectT) { require.Positive(t, c.getStatus(t, node).RepairedShardCount) })

	stopCongestion()
	c.Storage[3].Restart()
	c.waitForFullRedundancy(c.Storage...)
	node.Stop()
	c.publishBatches(c.Storage[0], 1)
	node.Restart()
	stopCongestion = c.congestNode(node)
	defer stopCongestion()
	c.WaitUntil(func(t *assert.CollectT) { require.Positive(t, c.getStatus(t, node).MissingShardCount) })
	c.waitForBackgroundPasses()
	require.Zero(t, c.getStatus(t, node).RepairedShardCount)
	stopCongestion()
	c.waitForFullRedundancy(c.Storage...)
}

func TestUploadsBeforeTheLedgersCheckAreBoundedForEachSite(t *testing.T) {
	const uploadCount, maxWaitingCount = 100, 64
	c := startCluster(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	var uploads sync.WaitGroup
	defer uploads.Wait()
	defer cancel()
	u := c.NewUpload(c.Sites[0])
	u.GeneratorID = digest.Sum([]byte("uncharged"))
	c.StopCoordinator(0)
	refusals := make(chan error, uploadCount)
	for range uploadCount {
		uploads.Go(func() {
			_, err := u.SendOnce(ctx, c.Storage[0].Address)
			refusals <- err
		})
	}
	for range uploadCount - maxWaitingCount {
		refusal := protocol.ConvertError(<-refusals)
		require.Positive(t, refusal.RetryAfterMs, refusal.Message)
	}
}
