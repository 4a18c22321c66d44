package objectstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/admin/objectstore"
	"cirrus.example/cirrus/internal/admin/objectstore/s3test"
)

func requireStoreContract(t *testing.T, location string, options objectstore.S3Options) {
	store, err := objectstore.Open(location, options)
	require.NoError(t, err)
	sizes, err := store.ListObjects(t.Context(), "a")
	require.NoError(t, err)
	require.Empty(t, sizes)
	_, err = store.OpenObject(t.Context(), "a/absent")
	require.ErrorIs(t, err, fs.ErrNotExist)

	expected := bytes.Repeat([]byte("0123456789"), 300_000)
	for _, name := range []string{"a/first", "a/second", "a/nested/third", "ab/fourth"} {
		content := io.NewSectionReader(bytes.NewReader(expected), 0, int64(len(expected)))
		require.NoError(t, store.PutObject(t.Context(), name, content))
	}
	for range 2 {
		require.NoError(t, store.DeleteObject(t.Context(), "a/second"))
	}
	sizes, err = store.ListObjects(t.Context(), "a")
	require.NoError(t, err)
	require.Equal(t, map[string]int64{"a/first": int64(len(expected))}, sizes)
	object, err := store.OpenObject(t.Context(), "a/first")
	require.NoError(t, err)
	actual, err := io.ReadAll(object)
	require.NoError(t, err)
	require.NoError(t, object.Close())
	require.True(t, bytes.Equal(expected, actual))
}

func TestDirectoryKeepsObjects(t *testing.T) {
	requireStoreContract(t, filepath.Join(t.TempDir(), "new"), objectstore.S3Options{})
}

func TestBucketKeepsObjects(t *testing.T) {
	options := s3test.StartServer(t)
	requireStoreContract(t, "s3://"+s3test.Bucket, options)
	requireStoreContract(t, "s3://"+s3test.Bucket+"/a prefix/", options)

	t.Setenv("AWS_ACCESS_KEY_ID", "test-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	store, err := objectstore.Open("s3://"+s3test.Bucket, objectstore.S3Options{Endpoint: options.Endpoint})
	require.NoError(t, err)
	_, err = store.ListObjects(t.Context(), "a")
	require.ErrorContains(t, err, "signature")
}

// patternReader has another byte sequence in each part of a multipart upload.
type patternReader struct{}

func (patternReader) ReadAt(buffer []byte, offset int64) (int, error) {
	for index := range buffer {
		buffer[index] = byte((offset + int64(index)) % 251)
	}
	return len(buffer), nil
}

func TestThrottledUploadsAreRepeatedAndLongListingsContinued(t *testing.T) {
	options := s3test.StartServer(t)
	target, err := url.Parse(options.Endpoint)
	require.NoError(t, err)
	// The proxy refuses the first attempt of each request, after it has read the body.
	var seenRequests sync.Map
	var partCount atomic.Int64
	forwarder := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, isRepeat := seenRequests.LoadOrStore(request.Method+request.URL.String(), nil); !isRepeat {
			if request.URL.Query().Has("partNumber") {
				partCount.Add(1)
			}
			_, _ = io.Copy(io.Discard, request.Body)
			http.Error(writer, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
			return
		}
		forwarder.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	options.Endpoint = proxy.URL
	store, err := objectstore.Open("s3://"+s3test.Bucket, options)
	require.NoError(t, err)

	const ledgerSize, pageSize = 257 << 20, 1000
	require.NoError(t, store.PutObject(t.Context(), "ledger", io.NewSectionReader(patternReader{}, 0, ledgerSize)))
	require.EqualValues(t, 2, partCount.Load())
	object, err := store.OpenObject(t.Context(), "ledger")
	require.NoError(t, err)
	expected, actual := crc32.NewIEEE(), crc32.NewIEEE()
	_, expectedError := io.Copy(expected, io.NewSectionReader(patternReader{}, 0, ledgerSize))
	_, actualError := io.Copy(actual, object)
	require.NoError(t, errors.Join(expectedError, actualError, object.Close()))
	require.Equal(t, expected.Sum32(), actual.Sum32())

	expectedSizes := map[string]int64{}
	var uploads errgroup.Group
	uploads.SetLimit(64)
	for size := int64(1); size <= pageSize+1; size++ {
		name := fmt.Sprint("packs/", size)
		expectedSizes[name] = size
		uploads.Go(
			func() error { return store.PutObject(t.Context(), name, io.NewSectionReader(patternReader{}, 0, size)) },
		)
	}
	require.NoError(t, uploads.Wait())
	sizes, err := store.ListObjects(t.Context(), "packs")
	require.NoError(t, err)
	require.Equal(t, expectedSizes, sizes)
}

func TestOnlyExplicitConfigurationIsUsed(t *testing.T) {
	var otherCount atomic.Int64
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { otherCount.Add(1) }))
	defer other.Close()
	endpoint := httptest.NewServer(http.RedirectHandler(other.URL, http.StatusTemporaryRedirect))
	defer endpoint.Close()
	t.Setenv("AWS_PROFILE", "")
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	markerPath, credentialsPath := filepath.Join(t.TempDir(), "marker"), filepath.Join(t.TempDir(), "credentials")
	require.NoError(
		t,
		os.WriteFile(credentialsPath, []byte("[default]\ncredential_process = touch "+markerPath), 0o600),
	)
	for expected, options := range map[string]objectstore.S3Options{
		"set --s3-endpoint":     {},
		"the environment lacks": {Endpoint: endpoint.URL},
		"section [default] of":  {Endpoint: endpoint.URL, CredentialsPath: credentialsPath},
	} {
		_, err := objectstore.Open("s3://bucket", options)
		require.ErrorContains(t, err, expected)
	}
	require.NoFileExists(t, markerPath)

	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	store, err := objectstore.Open("s3://bucket", objectstore.S3Options{Endpoint: endpoint.URL})
	require.NoError(t, err)
	_, err = store.OpenObject(t.Context(), "name")
	require.ErrorContains(t, err, "Temporary Redirect")
	require.Zero(t, otherCount.Load())
}
