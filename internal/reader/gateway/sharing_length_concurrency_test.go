package gateway

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConcurrentHTTP10ListingsNeedLittleMemory(t *testing.T) {
	const listingCount, lineCount, lineSize, maxHeapGrowth = 16, 128, 64 << 10, 64 << 20
	t.Setenv("TMPDIR", t.TempDir())
	measureLiveHeap := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	line, measured := strings.Repeat("x", lineSize), make(chan struct{})
	var writers, requests sync.WaitGroup
	writers.Add(listingCount)
	handler := (&gateway{token: testToken}).adaptSharingHandler(func(response *sharingResponse, _ *http.Request) error {
		var err error
		for index := 0; index < lineCount && err == nil; index++ {
			err = response.writeLines(line)
		}
		writers.Done()
		<-measured
		return err
	})
	initialBytes := measureLiveHeap()
	for range listingCount {
		request, recorder := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.ProtoMinor, recorder.Body = 0, nil
		request.Header.Set("Authorization", "Bearer "+testToken)
		requests.Go(func() { handler(recorder, request) })
	}
	writers.Wait()
	heapGrowth := measureLiveHeap() - initialBytes
	close(measured)
	requests.Wait()
	require.Less(t, heapGrowth, maxHeapGrowth)
}
