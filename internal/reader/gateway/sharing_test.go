package gateway

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testToken = "token"

func openSharingResponse(t *testing.T, url, token string) *http.Response {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	return response
}

func sendSharingRequest(t *testing.T, url, token string) (statusCode int, body object) {
	response := openSharingResponse(t, url, token)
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
	server := httptest.NewUnstartedServer(
		g.adaptSharingHandler(func(response *sharingResponse, request *http.Request) error {
			time.Sleep(2 * writeTimeout)
			if request.URL.Path == "/no-model" {
				return errors.New("no consensus model")
			}
			return response.writeLines(object{})
		}),
	)
	server.Config.WriteTimeout = writeTimeout
	server.Start()
	defer server.Close()
	statusCode, _ := sendSharingRequest(t, server.URL, testToken)
	require.Equal(t, http.StatusOK, statusCode)
	_, body := sendSharingRequest(t, server.URL+"/no-model", testToken)
	require.Contains(t, body["message"], "no consensus model")
}

func TestErrorAfterTheFirstLinesIsNotAShorterTable(t *testing.T) {
	g := &gateway{token: testToken}
	server := httptest.NewServer(g.adaptSharingHandler(func(response *sharingResponse, _ *http.Request) error {
		return errors.Join(response.writeLines(strings.Repeat("x", 1<<16)), errors.New("no storage node answers"))
	}))
	defer server.Close()
	response := openSharingResponse(t, server.URL, testToken)
	_, err := io.ReadAll(response.Body)
	require.ErrorIs(t, errors.Join(err, response.Body.Close()), io.ErrUnexpectedEOF)
}
