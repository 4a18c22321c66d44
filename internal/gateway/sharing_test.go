package gateway

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testToken = "token"

func sendSharingRequest(t *testing.T, url, token string) (statusCode int, body object) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, errors.Join(json.NewDecoder(response.Body).Decode(&body), response.Body.Close()))
	return response.StatusCode, body
}

func TestSharesAndErrorsFollowTheDeltaSharingProtocol(t *testing.T) {
	server := httptest.NewServer(NewHandler(nil, testToken))
	defer server.Close()
	statusCode, body := sendSharingRequest(t, server.URL+"/shares", "wrong")
	require.Equal(t, http.StatusUnauthorized, statusCode)
	require.NotEmpty(t, body["errorCode"])
	require.Contains(t, body["message"], TokenFile)
	_, body = sendSharingRequest(t, server.URL+"/shares/cirrus", testToken)
	require.Equal(t, object{"share": object{"name": "cirrus"}}, body)
}

func TestSlowQueryOutlastsTheWriteTimeout(t *testing.T) {
	const writeTimeout = 100 * time.Millisecond
	g := &gateway{token: testToken}
	server := httptest.NewUnstartedServer(g.adaptSharingHandler(func(http.Header, *http.Request) ([]any, error) {
		time.Sleep(2 * writeTimeout)
		return []any{object{}}, nil
	}))
	server.Config.WriteTimeout = writeTimeout
	server.Start()
	defer server.Close()
	statusCode, _ := sendSharingRequest(t, server.URL, testToken)
	require.Equal(t, http.StatusOK, statusCode)
}
