package gateway

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHTTP10ListingHasALengthOrAnErrorStatus(t *testing.T) {
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	line := strings.Repeat("x", maxBufferedSize)
	g := &gateway{token: testToken}
	server := httptest.NewServer(g.adaptSharingHandler(func(response *sharingResponse, request *http.Request) error {
		if err := response.writeLines(line); err != nil || request.URL.Path == "/failing" {
			return errors.Join(err, errors.New("no storage node answers"))
		}
		return response.writeLines(line)
	}))
	defer server.Close()
	readListing := func(path string) (statusCode int, length int64, body string) {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		_, err = fmt.Fprintf(connection, "GET %s HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n", path, testToken)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		content, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close(), connection.Close()))
		return response.StatusCode, response.ContentLength, string(content)
	}

	statusCode, length, body := readListing("/")
	require.Equal(t, http.StatusOK, statusCode)
	require.EqualValues(t, len(body), length)
	require.Equal(t, strings.Repeat(`"`+line+"\"\n", 2), body)

	statusCode, _, body = readListing("/failing")
	require.GreaterOrEqual(t, statusCode, http.StatusInternalServerError)
	require.Contains(t, body, "no storage node answers")
	require.NotContains(t, body, line)

	server.Close()
	files, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, files)
}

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

func TestShortHTTP10ResponseNeedsNoTemporaryDirectory(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	handler := (&gateway{token: testToken}).adaptSharingHandler(describeShare)
	getStatusCode := func(minorVersion int) int {
		request, recorder := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.ProtoMinor = minorVersion
		request.Header.Set("Authorization", "Bearer "+testToken)
		handler(recorder, request)
		return recorder.Code
	}
	require.Equal(t, http.StatusOK, getStatusCode(1))
	require.Equal(t, http.StatusOK, getStatusCode(0))
}
