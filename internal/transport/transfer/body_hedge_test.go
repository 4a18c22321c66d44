package transfer

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

const (
	slowAddress, otherSlowAddress, fastAddress = "slow.invalid:1", "slow.invalid:2", "fast.invalid:1"
	simulatedChunkCount                        = 100
)

// simulatedDownloads sends chunks under the simulated clock.
type simulatedDownloads struct {
	t            *testing.T
	nodes        *Nodes
	getChunkTime func(address string) time.Duration
	activeCount  atomic.Int64
}

func (s *simulatedDownloads) measureDownload(addresses ...string) time.Duration {
	r, startTime := newRace(s.nodes, s.nodes.routeRead(s.nodes.clientKey)), time.Now()
	r.remaining = addresses
	if _, err := runAttempts(s.t.Context(), r, func(ctx context.Context, current *attempt) (any, error) {
		s.activeCount.Add(1)
		defer s.activeCount.Add(-1)
		err := current.start()
		for index := 0; index < simulatedChunkCount && err == nil; index++ {
			current.reportDownloadProgress()
			err = rpc.Sleep(ctx, s.getChunkTime(current.address))
		}
		return nil, err
	}); err != nil {
		s.t.Error(err)
	}
	return time.Since(startTime)
}

func TestSlowDownloadIsHedgedAtAnotherNode(t *testing.T) {
	client := rpctest.StartAlliance(t, 1).Operator
	for _, sampleCount := range []int{0, latencyWindowSize} {
		synctest.Test(t, func(t *testing.T) {
			chunkTimes := map[string]time.Duration{
				slowAddress: time.Second, otherSlowAddress: time.Second, fastAddress: time.Millisecond,
			}
			downloads := &simulatedDownloads{t: t, nodes: NewNodes(client)}
			downloads.getChunkTime = func(address string) time.Duration { return chunkTimes[address] }
			for range sampleCount {
				require.Equal(
					t,
					simulatedChunkCount*time.Millisecond,
					downloads.measureDownload(fastAddress, slowAddress),
				)
			}
			require.Less(t, downloads.measureDownload(slowAddress, fastAddress), time.Second)
			require.True(t, time.Now().Before(downloads.nodes.demotedUntil[slowAddress]))
			require.Less(t, downloads.measureDownload(slowAddress, otherSlowAddress, fastAddress), 15*time.Second)
			require.False(t, downloads.nodes.isTrialPermitTaken.Load())
		})
	}
}

func TestHedgesAddLittleLoadToASlowLink(t *testing.T) {
	client := rpctest.StartAlliance(t, 1).Operator
	for _, downloadCount := range []int64{1, 16} {
		synctest.Test(t, func(t *testing.T) {
			const linkChunkTime = 100 * time.Millisecond
			downloads := &simulatedDownloads{t: t, nodes: NewNodes(client)}
			downloads.getChunkTime = func(string) time.Duration {
				return linkChunkTime * time.Duration(downloads.activeCount.Load())
			}
			startTime := time.Now()
			var group sync.WaitGroup
			for range downloadCount {
				group.Go(func() { downloads.measureDownload(slowAddress, otherSlowAddress, fastAddress) })
			}
			group.Wait()
			unhedgedTime := time.Duration(downloadCount) * simulatedChunkCount * linkChunkTime
			require.Less(t, time.Since(startTime), unhedgedTime*11/10)
		})
	}
}

func TestHedgedBodyIsReadIntoItsOwnBuffer(t *testing.T) {
	content := bytes.Repeat([]byte("content "), chunkSize/2)
	alliance := rpctest.StartAlliance(t, 2)
	nodes := NewNodes(alliance.Operator)
	nodes.SetAddresses([]string{alliance.StorageNodes[0].Address, alliance.StorageNodes[1].Address})
	var requestCount atomic.Int64
	for _, server := range alliance.StorageNodes {
		server.Router.HandleRoute(http.MethodGet, protocol.FileRoute, func(
			writer http.ResponseWriter, request *http.Request, _ protocol.Peer,
		) error {
			writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
			if requestCount.Add(1) > 1 {
				_, err := writer.Write(content)
				return err
			}
			_, err := writer.Write(make([]byte, 2*chunkSize))
			<-request.Context().Done()
			return err
		})
	}
	file, err := nodes.DownloadFile(t.Context(), digest.Sum(content), make([]byte, len(content)))
	require.NoError(t, err)
	require.Equal(t, content, file)
}
