package objectstore_test

import (
	"bytes"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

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
