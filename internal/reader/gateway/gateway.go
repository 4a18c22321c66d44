// Package gateway serves the pool to tools that cannot present a client certificate: DuckDB and
// Polars through signed URLs, and Delta Sharing clients.
//
// It runs at the researcher's side and reads through the verifying client, so the exchange needs
// no listener without mutual TLS.
package gateway

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/expirable"
	"golang.org/x/sync/singleflight"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/reader/filename"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/webserver"
)

const (
	// TokenFile is the name of the gateway's secret in the profile directory.
	TokenFile = "gateway.token"
	// DefaultURLLifetime outlasts a long training job.
	DefaultURLLifetime = 7 * 24 * time.Hour

	// cachedFileCount covers the files that query engines are reading by ranges.
	cachedFileCount = 64
	cacheLifetime   = time.Minute

	// drawnViewPrefix and a row count name the view of client.Selection.DrawnRowCount.
	drawnViewPrefix = "rows-"
	// seedInfix and a number follow the name of a consensus view with client.Selection.Seed.
	seedInfix = "-seed-"
	// paddedParameter asks for a file of the size that a Delta Sharing listing states.
	paddedParameter = "padded"
)

// Signer makes the URLs that a gateway with the same Token serves.
type Signer struct {
	BaseURL string
	Token   webserver.Token
	Expiry  time.Time
}

// SignURL returns the URL of one batch. It names the version and the file, so its content never changes.
// The view must have no Where.
func (s Signer) SignURL(view *client.View, batch client.Batch) string {
	viewName := string(view.Kind)
	if view.DrawnRowCount > 0 {
		viewName = fmt.Sprint(drawnViewPrefix, view.DrawnRowCount)
	}
	if view.Seed != 0 {
		viewName = fmt.Sprint(viewName, seedInfix, view.Seed)
	}
	resource := fmt.Sprintf("%d/%s/%s/%d", view.Version.Number, view.Table, viewName, batch.Index)
	ticket := pki.TicketKey(s.Token).IssueTicket("", resource, s.Expiry)
	return fmt.Sprintf("%s/files/%s/%s/%s", s.BaseURL, resource, ticket, view.GetFileName(batch))
}

type gateway struct {
	pool  *client.Client
	token webserver.Token
	files *expirable.LRU[string, []byte]
	views *expirable.LRU[viewKey, *client.View]
	loads singleflight.Group
}

type viewKey struct {
	version     int64
	table, view string
}

// NewHandler returns the gateway's routes.
func NewHandler(pool *client.Client, token webserver.Token) http.Handler {
	g := &gateway{
		pool: pool, token: token,
		files: expirable.NewLRU[string, []byte](cachedFileCount, nil, cacheLifetime),
		views: expirable.NewLRU[viewKey, *client.View](cachedFileCount, nil, cacheLifetime),
	}
	router := http.NewServeMux()
	router.Handle("GET /files/{version}/{table}/{view}/{index}/{ticket}/{name}", rpc.RouteHandler(g.serveFile))
	g.addSharingRoutes(router)
	return router
}

// deadlineWriter gives each write responseTimeout.
type deadlineWriter struct{ http.ResponseWriter }

func (w deadlineWriter) Write(data []byte) (int, error) {
	// This fails only if the caller has disconnected, which the next write reports.
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(responseTimeout))
	return w.ResponseWriter.Write(data)
}

func (g *gateway) serveFile(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
	resource := fmt.Sprintf("%s/%s/%s/%s",
		request.PathValue("version"), request.PathValue("table"), request.PathValue("view"), request.PathValue("index"))
	if err := pki.TicketKey(g.token).VerifyTicket("", resource, request.PathValue("ticket")); err != nil {
		return err
	}
	resource += "/" + request.PathValue("name")
	if request.URL.Query().Has(paddedParameter) {
		resource += "?" + paddedParameter
	}
	file, err, _ := g.loads.Do(resource, func() (any, error) {
		if cached, isCached := g.files.Get(resource); isCached {
			return cached, nil
		}
		// Other requests share this download, so it outlives this one.
		file, err := g.downloadFile(context.WithoutCancel(request.Context()), request)
		if err == nil {
			g.files.Add(resource, file)
		}
		return file, err
	})
	if err == nil {
		writer.Header().Set("Content-Type", "application/vnd.apache.parquet")
		http.ServeContent(deadlineWriter{writer}, request, "", time.Time{}, bytes.NewReader(file.([]byte)))
	}
	return err
}

func (g *gateway) downloadFile(ctx context.Context, request *http.Request) ([]byte, error) {
	// SignURL wrote both numbers.
	version, _ := strconv.ParseInt(request.PathValue("version"), 10, 64)
	index, _ := strconv.ParseInt(request.PathValue("index"), 10, 64)
	view, err := g.openView(ctx, request, version)
	if err != nil {
		return nil, err
	}
	batch, err := findBatch(ctx, view, index)
	if err != nil {
		return nil, err
	}
	// A restore under a new pool ID can give the version and the index to another batch.
	if name := view.GetFileName(batch); filename.Unescape(name) != filename.Unescape(request.PathValue("name")) {
		return nil, protocol.NewError(
			protocol.CodeNotFound,
			"version %d of pool %s has %s in place of this file; list the URLs again",
			version,
			g.pool.GetPoolID(),
			name,
		)
	}
	// The view's own warnings omit a batch that only --include-recalled selects.
	if recall := batch.Recall; recall != nil && recall.Index < version {
		slog.Warn(
			"this batch is recalled",
			"file",
			request.PathValue("name"),
			"site",
			recall.Site,
			"reason",
			recall.Reason,
		)
	}
	file, err := view.ReadBatch(ctx, batch, nil)
	if err != nil || !request.URL.Query().Has(paddedParameter) {
		return file, err
	}
	return batchfile.Pad(file, computeListedSize(view, batch)), nil
}

// findBatch does not apply the view's recalls, because the signature shows that a listing selected the batch.
func findBatch(ctx context.Context, view *client.View, index int64) (client.Batch, error) {
	if view.DrawnRowCount == 0 {
		entry, err := view.Version.GetEntry(ctx, index)
		if err != nil {
			return client.Batch{}, err
		}
		batch := client.Batch{Entry: entry}
		if position := slices.IndexFunc(view.Recalls, entry.IsRecalledBy); position >= 0 {
			batch.Recall = view.Recalls[position]
		}
		return batch, nil
	}
	batches, err := view.GetBatches(ctx, []int64{index})
	if err != nil {
		return client.Batch{}, err
	}
	return batches[0], nil
}

// openView returns the view that the request's path names. Its recalls may be cacheLifetime old.
func (g *gateway) openView(ctx context.Context, request *http.Request, number int64) (*client.View, error) {
	if cached, isCached := g.views.Get(newViewKey(request, number)); isCached {
		return cached, nil
	}
	return g.refreshView(ctx, request, number)
}

// refreshView is openView with the newest recalls. It logs them, because no protocol has a field for a warning.
func (g *gateway) refreshView(ctx context.Context, request *http.Request, number int64) (*client.View, error) {
	selection, err := parseSelection(request)
	if err != nil {
		return nil, err
	}
	version, err := g.pool.OpenVersion(ctx, number)
	if err != nil {
		return nil, err
	}
	view, err := version.OpenSelection(ctx, selection)
	if err != nil {
		return nil, err
	}
	for _, warning := range view.ListWarnings() {
		slog.Warn(warning, "table", view.Table, "version", number)
	}
	g.views.Add(newViewKey(request, number), view)
	return view, nil
}

func newViewKey(request *http.Request, number int64) viewKey {
	return viewKey{number, request.PathValue("table"), request.PathValue("view")}
}

func parseSelection(request *http.Request) (selection client.Selection, err error) {
	selection = client.Selection{Table: request.PathValue("table"), Kind: client.ViewConsensus}
	name, seed, hasSeed := strings.Cut(request.PathValue("view"), seedInfix)
	isValid := true
	if hasSeed {
		selection.Seed, err = strconv.ParseUint(seed, 10, 64)
		isValid = err == nil
	}
	switch name {
	case string(client.ViewConsensus):
	case string(client.ViewPublished), recalledSchemaName:
		selection.Kind = client.ViewPublished
		selection.IncludesRecalled = name == recalledSchemaName
	default:
		rowCount, isDrawn := strings.CutPrefix(name, drawnViewPrefix)
		selection.DrawnRowCount, err = strconv.ParseInt(rowCount, 10, 64)
		isValid = isValid && isDrawn && err == nil && selection.DrawnRowCount > 0
	}
	if !isValid {
		return selection, protocol.NewError(protocol.CodeInvalid,
			"view is %.80q; expected one of %q, or a draw such as consensus-seed-2 or rows-1000-seed-2",
			request.PathValue("view"), schemaNames)
	}
	return selection, nil
}
