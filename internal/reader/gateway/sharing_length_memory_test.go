package gateway

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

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
