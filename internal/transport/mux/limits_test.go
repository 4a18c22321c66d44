package mux

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/quota"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/link"
)

func TestHeadsAreChargedToTheirCallerUntilItDisconnects(t *testing.T) {
	const share, headSize = 1 << 20, 60 << 10
	memory := quota.NewFixedPool(share).GetAccount("member")
	started := make(chan struct{}, share/headSize)
	server := startLimitedServer(t, true, memory, func(writer http.ResponseWriter, _ *http.Request) {
		started <- struct{}{}
		_, _ = writer.Write([]byte("the caller grants no credit for this"))
	})
	output := new(frames)
	for id := range uint32(cap(started)) {
		output.appendHead(id, &head{target: "/", header: http.Header{"Padding": {strings.Repeat("x", headSize)}}})
	}
	connection := server.dialRaw(t)
	_, err := connection.Write(output.bytes)
	require.NoError(t, err)
	answer := make([]byte, frameHeaderSize)
	_, err = io.ReadFull(connection, answer)
	require.NoError(t, err)
	require.EqualValues(t, kindRefusal, answer[0])
	require.Less(t, len(started), share/headSize/2)

	request := server.newRequest(t.Context(), "/", make([]byte, 2*untrustedWindow))
	request.Header.Set("Padding", strings.Repeat("x", headSize))
	response, err := server.RoundTrip(request)
	require.NoError(t, err)
	require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
	var refusal protocol.Error
	require.NoError(t, json.NewDecoder(response.Body).Decode(&refusal))
	require.Equal(t, protocol.CodeOverloaded, refusal.Code)
	require.Positive(t, refusal.RetryAfterMs)

	link.Abort(connection)
	server.Close()
	require.Eventually(t, func() bool { return memory.TryAcquire(share) }, time.Minute, time.Millisecond)
}

func TestIncompleteFramesAreChargedToTheirCaller(t *testing.T) {
	server := startLimitedServer(t, true, quota.NewFixedPool(maxDataSize/2).GetAccount("member"), echoBody)
	connection := server.dialRaw(t)
	_, err := connection.Write(new(frames).appendHeader(kindData, 1, maxDataSize).bytes)
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, connection)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestAbandonedCallsStayCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &serverSession{callSlots: quota.NewFixedPool(1).GetAccount("member")}
		for _, isAbandoned := range []bool{false, true} {
			require.True(t, s.acquireCall(0))
			s.releaseCall(0, isAbandoned)
		}
		require.False(t, s.acquireCall(0))
		time.Sleep(abandonedCallDelay)
		synctest.Wait()
		require.True(t, s.acquireCall(0))
	})
}
