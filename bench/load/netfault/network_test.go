package netfault

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const responseSize = 256 << 10

type fixture struct {
	network *Network
	server  *httptest.Server
}

func newFixture(t *testing.T, source *Host) fixture {
	f := fixture{
		NewNetwork(),
		httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write(make([]byte, responseSize))
		})),
	}
	t.Cleanup(f.server.Close)
	t.Cleanup(f.network.Close)
	proxy, err := f.network.StartProxy(source)
	require.NoError(t, err)
	f.server.Client().Transport.(*http.Transport).Proxy = func(*http.Request) (*url.URL, error) { return url.Parse(proxy) }
	return f
}

func (f fixture) addServer(link Link) *Host {
	host := NewHost(link)
	f.network.AddDestination(f.server.Listener.Addr().String(), host)
	return host
}

func (f fixture) downloadResponse(t *testing.T, timeout time.Duration) error {
	f.server.Client().Timeout = timeout
	response, err := f.server.Client().Get(f.server.URL)
	if err != nil {
		return err
	}
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Len(t, body, responseSize)
	return response.Body.Close()
}

func TestProxyForwardsOnlyToKnownHosts(t *testing.T) {
	f := newFixture(t, NewHost(Link{}))
	require.ErrorContains(t, f.downloadResponse(t, time.Minute), "Forbidden")
	f.addServer(Link{})
	require.NoError(t, f.downloadResponse(t, time.Minute))
}

func TestPartitionBlocksOldAndNewConnectionsWithoutAnError(t *testing.T) {
	f := newFixture(t, NewHost(Link{}))
	server := f.addServer(Link{CanFail: true})
	require.NoError(t, f.downloadResponse(t, time.Minute))
	server.SetPartitioned(true)
	for range 2 {
		require.ErrorIs(t, f.downloadResponse(t, 100*time.Millisecond), context.DeadlineExceeded)
	}
	server.SetPartitioned(false)
	require.NoError(t, f.downloadResponse(t, time.Minute))
}

func TestPartitionedZoneReachesOnlyItself(t *testing.T) {
	for zone, expected := range map[string]error{"east": nil, "west": context.DeadlineExceeded} {
		source := NewHost(Link{CanFail: true, Zone: "east"})
		f := newFixture(t, source)
		server := f.addServer(Link{CanFail: true, Zone: zone})
		source.SetZonePartitioned(true)
		require.ErrorIs(t, f.downloadResponse(t, 100*time.Millisecond), context.DeadlineExceeded)
		server.SetZonePartitioned(true)
		timeout := time.Minute
		if expected != nil {
			timeout = 100 * time.Millisecond
		}
		require.ErrorIs(t, f.downloadResponse(t, timeout), expected)
	}
}

// Load can only lengthen a transfer, so lower bounds on its duration are not flaky.
func TestLinkLimitsSlowATransfer(t *testing.T) {
	const minDuration = 200 * time.Millisecond
	delayedHost := NewHost(Link{CanFail: true})
	delayedHost.SetSendDelay(minDuration / 2)
	for _, source := range []*Host{
		delayedHost, NewHost(Link{MbitS: 8}), NewHost(Link{RoundTrip: minDuration / 2}),
		NewHost(Link{ZoneRoundTrips: map[string]time.Duration{"east": minDuration}}),
	} {
		f := newFixture(t, source)
		f.addServer(Link{Zone: "east"})
		start := time.Now()
		require.NoError(t, f.downloadResponse(t, time.Minute))
		require.Greater(t, time.Since(start), minDuration)
	}
}
