package rpc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/mux"
)

// stalledWriter is the connection of a caller that reads nothing until resumed is closed.
type stalledWriter struct {
	*httptest.ResponseRecorder
	resumed <-chan struct{}
}

func (w stalledWriter) Write(data []byte) (int, error) {
	if w.Code == http.StatusOK {
		<-w.resumed
	}
	return len(data), nil
}

// memberCalls makes the calls of readers to a router whose responses have responseSize bytes.
type memberCalls struct {
	handler                                 http.Handler
	resumed                                 chan struct{}
	builtCount, answeredCount, refusedCount atomic.Int64
}

func newMemberCalls(responseSize int) *memberCalls {
	router := NewRouter(func(context.Context, protocol.Caller) error { return nil })
	router.SetMaxQueryCount(4)
	calls := &memberCalls{handler: limitCalls(router), resumed: make(chan struct{})}
	content := strings.Repeat("x", responseSize)
	for _, route := range []protocol.Route{protocol.GetEntries.Route, protocol.GetDirectory.Route} {
		Handle(router, protocol.Endpoint[protocol.Empty, string]{Route: route},
			func(context.Context, protocol.Peer, protocol.Empty) (string, error) {
				calls.builtCount.Add(1)
				return content, nil
			})
	}
	return calls
}

// startCalls returns once each call has ended or is blocked.
func (c *memberCalls) startCalls(member, path, padding string, count int) {
	chain := []*x509.Certificate{{
		Subject:  pkix.Name{CommonName: member, OrganizationalUnit: []string{string(protocol.RoleReader)}},
		NotAfter: time.Now().Add(time.Hour),
	}}
	for range count {
		go func() {
			request := &http.Request{
				Method: http.MethodPost, URL: &url.URL{Path: path}, Body: io.NopCloser(strings.NewReader("{}")),
				Header: http.Header{"Content-Type": {contentTypeJSON}, "Padding": {padding}}, ContentLength: 2,
				TLS: &tls.ConnectionState{PeerCertificates: chain, VerifiedChains: [][]*x509.Certificate{chain}},
			}
			writer := stalledWriter{httptest.NewRecorder(), c.resumed}
			switch c.handler.ServeHTTP(writer, request); writer.Code {
			case http.StatusOK:
				c.answeredCount.Add(1)
			case http.StatusTooManyRequests:
				c.refusedCount.Add(1)
			}
		}()
	}
	synctest.Wait()
}

func (c *memberCalls) resumeReading() {
	close(c.resumed)
	synctest.Wait()
}

func TestUnreadResponsesDelayOnlyTheQueriesOfTheirMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobCount, responseSize = 300, 1 << 20
		calls := newMemberCalls(responseSize)
		calls.startCalls("slow", protocol.GetEntries.Path, "", jobCount)
		builtCount := calls.builtCount.Load()
		require.LessOrEqual(t, builtCount, int64(128+4))
		calls.startCalls("other", protocol.GetEntries.Path, "", 10)
		require.Equal(t, builtCount+10, calls.builtCount.Load())
		calls.resumeReading()
		require.EqualValues(t, jobCount+10, calls.answeredCount.Load())
	})
}

func TestUnreadResponsesOfPollsAreRefusedBeyondTheShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := newMemberCalls(1 << 20)
		calls.startCalls("slow", protocol.GetDirectory.Path, "", 200)
		calls.resumeReading()
		require.InDelta(t, 128, calls.answeredCount.Load(), 1)
		require.EqualValues(t, 200, calls.answeredCount.Load()+calls.refusedCount.Load())
	})
}

func TestLargeHeadsOfSixMembersLeaveRoomForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floodCount, honestCount = 3500, 300
		flood, honest := newMemberCalls(0), newMemberCalls(0)
		for index := range 6 {
			flood.startCalls(
				fmt.Sprint("flooding-", index),
				protocol.GetDirectory.Path,
				strings.Repeat("x", 60<<10),
				floodCount,
			)
		}
		honest.startCalls("honest", protocol.GetDirectory.Path, "", honestCount)
		honest.resumeReading()
		flood.resumeReading()
		require.Less(t, flood.answeredCount.Load()*(120<<10), int64(1<<30))
		require.Positive(t, flood.refusedCount.Load())
		require.EqualValues(t, honestCount, honest.answeredCount.Load())
	})
}

func TestOneProfileHoldsTheDownloadsOf300Jobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := getCallMemory(protocol.Peer{Name: "jobs", Role: protocol.RoleReader})
		size := mux.EstimateCallMemory(
			protocol.FileRoute.Path+strings.Repeat("0", 64),
			http.Header{"User-Agent": {"Go"}},
			0,
		)
		for range 300 * 32 {
			require.True(t, memory.TryAcquire(size))
			t.Cleanup(func() { memory.Release(size) })
		}
	})
}
