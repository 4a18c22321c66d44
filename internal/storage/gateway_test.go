package storage_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/reader/gateway"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const gatewayToken = "token"

// callGateway posts body, unless that is empty.
func callGateway(pool *client.Client, path, body string) *httptest.ResponseRecorder {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request := httptest.NewRequest(method, path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+gatewayToken)
	response := httptest.NewRecorder()
	gateway.NewHandler(pool, gatewayToken).ServeHTTP(response, request)
	return response
}

func makeSchemaWithNames(table, firstColumn, secondColumn string) *schema.Schema {
	return schema.MustParse(fmt.Sprintf(`{name: %s, kind: table, one_row_per_patient: true, label: label, columns: [
		{name: %s, type: float, min: 1, max: 4}, {name: %s, type: float, min: 100, max: 200},
		{name: label, type: category, values: ["0", "1"]}]}`, table, firstColumn, secondColumn))
}

func TestNamesThatDeltaSharingConfusesAreRefused(t *testing.T) {
	c := startCluster(t, 1)
	markers := makeSchemaWithNames("markers", "Ca", "CA")
	probabilities := makeSchemaWithNames("probabilities", "Ca", "Label_Probabilities")
	for _, refused := range []*schema.Schema{markers, probabilities, makeSchemaWithNames("a.v2", "Ca", "CA125")} {
		_, err := rpc.CallLeader(t.Context(), c.OperatorClient, protocol.AddTable,
			protocol.AddTableRequest{Schema: refused.Document()})
		requireCode(t, protocol.CodeInvalid, err)
	}

	_, err := rpc.CallLeader(t.Context(), c.OperatorClient, protocol.AddTable,
		protocol.AddTableRequest{Schema: makeSchemaWithNames(strings.ToUpper(testSchema.Name), "a", "b").Document()})
	require.ErrorContains(t, err, "differ only in case")

	// Earlier releases registered such tables.
	pool := c.openPoolWithDirectory(func(directory *protocol.Directory) {
		for _, registered := range []*schema.Schema{markers, probabilities} {
			directory.Tables = append(
				directory.Tables,
				protocol.Table{Name: registered.Name, Schema: registered.Document()},
			)
		}
	})
	for _, table := range []string{"published/tables/markers", "consensus/tables/probabilities"} {
		for call, body := range map[string]string{"/metadata": "", "/query": `{"version": 0}`} {
			response := callGateway(pool, "/shares/cirrus/schemas/"+table+call, body)
			require.Equal(t, http.StatusBadRequest, response.Code)
			require.Contains(t, response.Body.String(), "differ only in case")
		}
	}
	require.Equal(t, http.StatusOK,
		callGateway(pool, "/shares/cirrus/schemas/published/tables/probabilities/metadata", "").Code)
}

func TestSharedPinnedVersionNeedsNoLaterViewAndNoCoordinator(t *testing.T) {
	const table = "/shares/cirrus/schemas/consensus/tables/labs"
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], minPublisherCount)
	pool := c.openPool()
	view, _ := c.openView(pool, client.Selection{})
	number := fmt.Sprint(view.Version.Number)
	requireReadable := func() {
		require.Equal(t, http.StatusOK, callGateway(pool, table+"/metadata", "").Code)
		pinned := callGateway(pool, table+"/metadata?version="+number, "")
		require.Equal(t, number, pinned.Header().Get("Delta-Table-Version"))
		response := callGateway(pool, table+"/query", `{"version": `+number+`}`)
		lines := strings.Split(strings.TrimSpace(response.Body.String()), "\n")
		require.Len(t, lines, 2+minPublisherCount)
		var line struct {
			File struct{ ExpirationTimestamp int64 }
		}
		require.NoError(t, json.Unmarshal([]byte(lines[2]), &line))
		require.WithinDuration(t, time.Now().Add(gateway.DefaultURLLifetime),
			time.UnixMilli(line.File.ExpirationTimestamp), time.Hour)
	}
	coordinatortest.Call(t, c.OperatorClient, protocol.SetSuspension,
		protocol.Suspension{Name: c.Sites[0].Name, IsSuspended: true, Reason: "test"})
	require.Equal(t, http.StatusConflict, callGateway(pool, table+"/query", "{}").Code)
	requireReadable()
	c.StopCoordinator(0)
	requireReadable()
}

func TestSignedURLServesNoOtherPoolsRows(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], 1)
	pool := c.openPool()
	view, batches := c.openView(pool, client.Selection{Kind: client.ViewPublished})
	signer := gateway.Signer{Token: gatewayToken, Expiry: time.Now().Add(time.Hour)}
	require.Equal(t, http.StatusOK, callGateway(pool, signer.SignURL(view, batches[0]), "").Code)

	// Before a restore under a new pool ID, the same version had another file at this index.
	lost := *batches[0].Entry
	lost.FileDigest = c.acknowledged[0]
	require.Equal(t, http.StatusNotFound, callGateway(pool, signer.SignURL(view, client.Batch{Entry: &lost}), "").Code)
}

func TestGatewaySavesAVersionBeforeItServesIt(t *testing.T) {
	c := startCluster(t, 1)
	c.publishBatches(c.Storage[0], 1)
	require.Equal(t, http.StatusOK, callGateway(c.openPool(), publishedQueryPath, `{"version": 1}`).Code)

	// The first client is not closed, as after a kill. Without a leader, the second has only the saved version.
	c.StopCoordinator(0)
	savedNumber, err := c.openPool().FindNewestNumber(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1, savedNumber)
}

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
