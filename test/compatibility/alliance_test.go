// Package compatibility checks that this release reads what each release has stored.
// See docs/reference/formats.md.
package compatibility

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/coordinator"
	"cirrus.example/cirrus/internal/coordinator/tiles"
	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batchfile/batchfiletest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/privacy/generator"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/site/exchangeclient"
	"cirrus.example/cirrus/internal/site/scoring"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/storage"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	waitTimeout  = 3 * time.Minute
	pollInterval = 50 * time.Millisecond

	coordinatorName = "coordinator-1"
	backupFile      = "ledger.backup"
	auditFile       = "audit.jsonl"
)

var (
	// Only the first site has models and runs an agent. The others pass every batch unread.
	siteNames    = localcluster.ListSiteNames(6)
	storageNames = []string{"storage-1", "storage-2", "storage-3", "storage-4", "storage-5"}
	rowCounts    = map[string]int{"labs": 200, "scans": 24}
)

// alliance runs the members in a directory inside the test. The ledger records the nodes'
// addresses, so those are unresolvable names, which a proxy maps to the test's listeners.
type alliance struct {
	t          *testing.T
	directory  string
	proxyURL   string
	sealPolicy tiles.SealPolicy
	// listenAddresses maps a node's recorded address to the one that it listens on.
	listenAddresses sync.Map
	stopFunctions   map[string]func()

	ctx   context.Context
	stop  func()
	tasks sync.WaitGroup
}

func openAlliance(t *testing.T, directory string) *alliance {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	a := &alliance{t: t, directory: directory, ctx: ctx, sealPolicy: tiles.DefaultSealPolicy}
	a.stopFunctions = map[string]func(){}
	proxy := httptest.NewServer(http.HandlerFunc(a.serveTunnel))
	a.proxyURL, a.stop = proxy.URL, func() {
		cancel()
		a.tasks.Wait()
		proxy.Close()
	}
	t.Cleanup(a.stop)
	a.issueCredentials()
	return a
}

func (a *alliance) getPath(name string) string { return filepath.Join(a.directory, name) }

// issueCredentials gives every profile the proxy and a new certificate, so an archive needs none.
func (a *alliance) issueCredentials() {
	t := a.t
	exchangeKey, poolKey, err := note.GenerateKey(
		bytes.NewReader(make([]byte, ed25519.SeedSize)),
		"cirrus-compatibility",
	)
	require.NoError(t, err)
	// A ledger that has rotated its keys names the authority, and so do data directories after an earlier call.
	// Any other gets a new one, and the exchange key of a fixed seed.
	operatorDirectory := a.getPath(pki.OperatorName)
	needsNewKeys := len(a.listPaths(pki.OperatorName+"/key-history.json")) == 0 &&
		len(a.listPaths(pki.OperatorName+"/ca-key.pem")) == 0
	if needsNewKeys {
		founderDirectory := t.TempDir()
		_, err := pki.CreateAlliance(founderDirectory, []string{"unused.invalid:1"}, []string{"unused.invalid:2"})
		require.NoError(t, err)
		operatorDirectory = filepath.Join(founderDirectory, pki.OperatorName)
		require.NoError(t, os.WriteFile(filepath.Join(operatorDirectory, "exchange.key"), []byte(exchangeKey), 0o600))
	}
	issuer, err := pki.LoadIssuer(operatorDirectory)
	require.NoError(t, err)

	for _, path := range a.listPaths("*/profile.json") {
		profile, err := profilestore.Load(filepath.Dir(path))
		require.NoError(t, errors.Join(err, os.Remove(path)))
		if needsNewKeys {
			profile.PoolKey = poolKey
		}
		profile.Proxy = a.proxyURL
		require.NoError(t, issuer.CreateProfile(filepath.Dir(path), profile))
	}
}

func (a *alliance) listPaths(pattern string) []string {
	paths, err := filepath.Glob(a.getPath(pattern))
	require.NoError(a.t, err)
	return paths
}

func (a *alliance) serveTunnel(writer http.ResponseWriter, request *http.Request) {
	address, isRunning := a.listenAddresses.Load(request.Host)
	if !isRunning {
		writer.WriteHeader(http.StatusBadGateway)
		return
	}
	server, err := net.Dial("tcp", address.(string))
	if err != nil {
		writer.WriteHeader(http.StatusBadGateway)
		return
	}
	defer func() { _ = server.Close() }()
	caller, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	// Each end observes an error of the tunnel as a closed connection.
	_, _ = io.WriteString(caller, "HTTP/1.1 200 OK\r\n\r\n")
	go func() {
		_, _ = io.Copy(caller, server)
		_ = caller.Close()
	}()
	_, _ = io.Copy(server, caller)
}

func (a *alliance) startServer(address string, run func(context.Context, net.Listener) error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(a.t, err)
	a.listenAddresses.Store(address, listener.Addr().String())
	ctx, cancel := context.WithCancel(a.ctx)
	stopped := make(chan struct{})
	a.stopFunctions[address] = func() {
		cancel()
		<-stopped
	}
	a.tasks.Go(func() {
		defer close(stopped)
		assert.NoError(a.t, run(ctx, listener))
	})
}

func (a *alliance) stopStorageNodes(names []string) {
	for _, name := range names {
		a.stopFunctions[name+".invalid:7400"]()
	}
}

// startNodes starts the coordinator and the named storage nodes.
func (a *alliance) startNodes(storageNames []string) {
	server, err := coordinator.Open(a.getPath(coordinatorName), nil)
	require.NoError(a.t, err)
	server.SealPolicy = a.sealPolicy
	a.startServer(server.GetAddress(), server.Run)
	a.startStorageNodes(storageNames)
}

func (a *alliance) startStorageNodes(names []string) {
	for _, name := range names {
		node, err := storage.Open(a.getPath(name), storage.Options{})
		require.NoError(a.t, err)
		a.startServer(node.GetAddress(), node.Run)
	}
}

func (a *alliance) openClient(name string) *rpc.Client {
	member, err := rpc.OpenClient(a.getPath(name))
	require.NoError(a.t, err)
	a.t.Cleanup(member.Close)
	return member
}

func (a *alliance) openSite(name string) (*state.Site, *exchangeclient.Client) {
	site, err := state.Open(a.getPath(name))
	require.NoError(a.t, err)
	siteClient, err := exchangeclient.Open(site)
	require.NoError(a.t, err)
	a.t.Cleanup(siteClient.Close)
	return site, siteClient
}

func (a *alliance) startAgent() agent.Control {
	control := agent.Control{Directory: a.getPath(siteNames[0])}
	a.tasks.Go(func() { assert.NoError(a.t, agent.Run(a.ctx, control.Directory, agent.Options{})) })
	a.waitUntil(func(t *assert.CollectT) {
		_, err := control.ApplyMode(a.ctx)
		require.NoError(t, err)
	})
	return control
}

func (a *alliance) startValidators(names []string) {
	passBatch := func(_ context.Context, assignment *protocol.Assignment) (scoring.Measurement, error) {
		return scoring.Measurement{Statistics: make([]float64, assignment.CheckCount)}, nil
	}
	for _, name := range names {
		_, validator := a.openSite(name)
		_, err := validator.GetDirectory(a.ctx)
		require.NoError(a.t, err)
		a.tasks.Go(func() { validator.ServeAssignments(a.ctx, scoring.Scorer{Measure: passBatch}) })
	}
}

func (a *alliance) waitUntil(condition func(*assert.CollectT)) {
	a.t.Helper()
	require.EventuallyWithT(a.t, condition, waitTimeout, pollInterval)
}

func (a *alliance) requireVerdict(release protocol.Release, expected protocol.ReleaseState) {
	a.t.Helper()
	_, publisher := a.openSite(release.Site)
	release, err := publisher.WaitForVerdict(a.ctx, release)
	require.NoError(a.t, err)
	require.Equal(a.t, expected, release.State, release.Reason)
}

// TestMain skips the package under -short, because each test starts whole alliances.
func TestMain(m *testing.M) {
	if flag.Parse(); !testing.Short() {
		m.Run()
	}
}

var exportDirectory = flag.String("export-directory", "", "save each file that is read, for tests in other languages")

// storedContent is what the release that wrote an archive read from it.
type storedContent struct {
	Pool       poolContent          `json:"pool"`
	AuditHead  audit.Head           `json:"audit_head"`
	Account    protocol.Account     `json:"account"`
	SiteBudget state.BudgetStatus   `json:"site_budget"`
	Artifacts  []state.ArtifactInfo `json:"artifacts"`
	// Releases holds the first site's accepted releases.
	Releases []protocol.Release `json:"releases"`
}

type poolContent struct {
	Version  int64  `json:"version"`
	RootHash string `json:"root_hash"`
	// FileDigests is keyed by table, view and log index.
	FileDigests map[string]digest.Digest `json:"file_digests"`
}

func (a *alliance) readPool(number int64) poolContent {
	pool, err := client.Open(a.getPath(localcluster.ReaderName))
	require.NoError(a.t, err)
	defer pool.Close()
	version, err := pool.OpenVersion(a.ctx, number)
	require.NoError(a.t, err)
	content := poolContent{version.Number, version.RootHash, map[string]digest.Digest{}}
	for table := range rowCounts {
		for _, kind := range []client.ViewKind{client.ViewPublished, client.ViewConsensus} {
			view, err := version.OpenView(a.ctx, table, kind)
			require.NoError(a.t, err)
			hasSiteRows, err := view.HasSiteRows(a.ctx)
			require.NoError(a.t, err)
			keepsImages := table == scanSchema.Name && strings.HasSuffix(a.t.Name(), "/release-1.zip")
			require.Equal(a.t, kind == client.ViewPublished || keepsImages, hasSiteRows)
			for listed, err := range view.ListBatches(a.ctx) {
				require.NoError(a.t, err)
				file, err := view.ReadBatch(a.ctx, listed, nil)
				require.NoError(a.t, err)
				batchfiletest.RequireTrueNullCounts(a.t, file)
				// The recorded digests are those of the layout of releases 0.1.0 to 0.3.0.
				original := batchfiletest.DeclareNoNulls(a.t, file)
				content.FileDigests[fmt.Sprintf("%s/%s/%d", table, kind, listed.Index)] = digest.Sum(original)
				if *exportDirectory != "" {
					name := fmt.Sprintf("%s-%s-%s", table, kind, view.GetFileName(listed))
					require.NoError(a.t, os.WriteFile(filepath.Join(*exportDirectory, name), file, 0o600))
				}
			}
		}
	}
	return content
}

// readSite fills the fields of content that describe the first site.
func (a *alliance) readSite(content *storedContent) {
	site, siteClient := a.openSite(siteNames[0])
	var accountError, budgetError, artifactError error
	content.Account, accountError = siteClient.GetAccount(a.ctx)
	content.SiteBudget, budgetError = site.GetBudget()
	content.Artifacts, artifactError = site.ListArtifacts()
	require.NoError(a.t, errors.Join(accountError, budgetError, artifactError))
	// The stored expectations have only the sums, from whose charges the Rényi costs follow.
	if sum := (budget.Total{Budget: content.Account.Spent.Budget}); content.Account.Spent != sum {
		require.Equal(a.t, protocol.SumCharges(content.Account.Charges...), content.Account.Spent)
		content.Account.Spent = sum
	}
	content.SiteBudget.Spent, content.SiteBudget.InputChecks = budget.Total{
		Budget: content.SiteBudget.Spent.Budget,
	}, nil
	content.Releases = nil
	for _, table := range slices.Sorted(maps.Keys(rowCounts)) {
		release, err := siteClient.GetRelease(a.ctx, table)
		require.NoError(a.t, err)
		content.Releases = append(content.Releases, release)
	}
}

// loadModels decodes the first site's models of table.
func (a *alliance) loadModels(
	table string,
) (generatorID digest.Digest, source generator.Generator, reference screen.Reference) {
	site, _ := a.openSite(siteNames[0])
	tableSchema, err := site.LoadSchema(table)
	require.NoError(a.t, err)
	artifacts, err := site.ListArtifacts()
	require.NoError(a.t, err)
	for _, info := range slices.DeleteFunc(artifacts, func(info state.ArtifactInfo) bool { return info.Table != table }) {
		artifact, err := site.LoadArtifact(info.ID)
		require.NoError(a.t, err)
		if info.Kind == protocol.ArtifactGenerator {
			generatorID = info.ID
			source, err = kind.LoadGenerator(tableSchema, artifact.Model)
		} else {
			reference, err = kind.LoadReference(tableSchema, artifact.Model)
		}
		require.NoError(a.t, err)
	}
	return generatorID, source, reference
}
