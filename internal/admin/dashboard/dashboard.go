// Package dashboard is the operator's read-only web page, and the exchange's Prometheus metrics.
package dashboard

import (
	"context"
	"embed"
	"html/template"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/webserver"
)

const (
	maxFormSize    = 4 << 10
	securityPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; img-src data:; " +
		"form-action 'self'; frame-ancestors 'none'"
)

//go:embed page.html refresh.js style.css
var assets embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"joinNames":   func(names []string) string { return strings.Join(names, ", ") },
	"formatCount": humanize.Comma,
	"formatBytes": func(size int64) string { return humanize.Bytes(uint64(size)) },
	"formatTime":  func(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.DateTime) },
}).ParseFS(assets, "page.html"))

// Dashboard polls the exchange, so the number of viewers does not affect its load.
type Dashboard struct {
	member   *rpc.Client
	pool     *client.Client
	token    webserver.Token
	sessions sessionSet
	snapshot atomic.Pointer[snapshot]
	// samples maps a table's name to its *scanSample.
	samples sync.Map
}

// Run serves the dashboard as member, an operator or auditor, until ctx ends.
func Run(
	ctx context.Context, member *rpc.Client, token webserver.Token, sessionLifetime time.Duration,
	listener *webserver.Listener,
) error {
	pool, err := client.Open(member.Identity.Directory)
	if err != nil {
		return err
	}
	defer pool.Close()
	d := &Dashboard{member: member, pool: pool, token: token, sessions: newSessionSet(sessionLifetime)}
	d.snapshot.Store(new(snapshot))
	d.refreshSnapshot(ctx)
	if err := d.snapshot.Load().Error; protocol.GetCode(err) == protocol.CodeForbidden {
		return err
	}
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, task := range []func(context.Context){d.pollExchange, d.pollSamples, func(ctx context.Context) { enrollment.MaintainCertificate(ctx, member) }} {
		background.Go(func() { task(ctx) })
	}
	return listener.Serve(ctx, d.newHandler())
}

func (d *Dashboard) newHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(exchangeCollector{d})
	metrics := promhttp.HandlerFor(registry, promhttp.HandlerOpts{})

	router := http.NewServeMux()
	router.Handle("GET /style.css", http.FileServerFS(assets))
	router.Handle("GET /refresh.js", http.FileServerFS(assets))
	router.HandleFunc("GET /{$}", d.servePage)
	router.Handle("GET /sign-in", http.RedirectHandler("/", http.StatusSeeOther))
	router.Handle("GET /sign-out", http.RedirectHandler("/", http.StatusSeeOther))
	router.Handle("POST /sign-in", http.MaxBytesHandler(http.HandlerFunc(d.signIn), maxFormSize))
	router.HandleFunc("POST /sign-out", d.sessions.endSession)
	router.HandleFunc("GET /metrics", func(writer http.ResponseWriter, request *http.Request) {
		if !d.token.IsBearerOf(request) {
			http.Error(writer, "send the dashboard's token as a bearer token", http.StatusUnauthorized)
			return
		}
		metrics.ServeHTTP(writer, request)
	})
	return http.NewCrossOriginProtection().Handler(router)
}

func (d *Dashboard) servePage(writer http.ResponseWriter, request *http.Request) {
	if !d.sessions.isSignedIn(request) {
		renderTemplate(writer, http.StatusUnauthorized, "sign-in", "")
		return
	}
	page := struct {
		*snapshot
		PoolID   string
		Samples  []*scanSample
		SiteList siteList
	}{snapshot: d.snapshot.Load(), PoolID: d.member.Identity.PoolVerifier.Name()}
	page.SiteList = selectSites(page.subtractRecalledBatches(), request.URL.Query())
	for _, table := range page.Tables {
		if sample := d.getSample(table.Name, page.Recalls); sample != nil && page.HasCurrentRecalls {
			page.Samples = append(page.Samples, sample)
		}
	}
	renderTemplate(writer, http.StatusOK, "overview", page)
}

func (d *Dashboard) signIn(writer http.ResponseWriter, request *http.Request) {
	if !d.token.Equal(strings.TrimSpace(request.PostFormValue("token"))) {
		renderTemplate(writer, http.StatusUnauthorized, "sign-in", "The token is incorrect.")
		return
	}
	d.sessions.startSession(writer, request)
}

func renderTemplate(writer http.ResponseWriter, status int, name string, content any) {
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Content-Security-Policy", securityPolicy)
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(status)
	if err := templates.ExecuteTemplate(writer, name, content); err != nil {
		slog.Warn("rendering the page failed", "error", err)
	}
}
