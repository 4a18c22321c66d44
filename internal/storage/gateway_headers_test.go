package storage_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/reader/gateway"
)

const publishedQueryPath = "/shares/cirrus/schemas/published/tables/labs/query"

func queryWithHeader(pool *client.Client, name, value string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(http.MethodPost, publishedQueryPath, strings.NewReader(`{"version": 1}`))
	request.Header.Set("Authorization", "Bearer "+gatewayToken)
	request.Header.Set(name, value)
	response := httptest.NewRecorder()
	gateway.NewHandler(pool, gatewayToken).ServeHTTP(response, request)
	return response
}

func TestListingBehindATLSProxyHasNoPlaintextURL(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], 1)
	response := queryWithHeader(c.openPool(), "X-Forwarded-Proto", "https")
	require.Equal(t, http.StatusOK, response.Code)
	require.NotContains(t, response.Body.String(), `"url":"http://`)
	require.Contains(t, response.Body.String(), `"url":"https://`)
}

func TestQueryForOnlyTheDeltaFormatIsRefused(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], 1)
	pool := c.openPool()
	const header = "Delta-Sharing-Capabilities"
	require.Equal(t, http.StatusOK, queryWithHeader(pool, header, "responseformat=delta,parquet").Code)
	response := queryWithHeader(pool, header, "responseformat=delta")
	require.Equal(t, http.StatusBadRequest, response.Code)
}
