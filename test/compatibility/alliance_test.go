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
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile/batchfiletest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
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
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

const (
	waitTimeout  = 3 * time.Minute
	pollInterval = 50 * time.Millisecond

	coordinatorName = "coordinator-1"
	backupFile      = "ledger.backup"
	auditFile       = "audit.jsonl"
	// poolBackupDirectory exists from release 0.7.0 on.
	poolBackupDirectory = "pool-backup"
)

var (
	// Only the first site has models and runs an agent. The others pass every batch unread.
	siteNames    = localcluster.ListSiteNames(6)
	storageNames = []string{"storage-1", "storage-2", "storage-3", "storage-4", "storage-5"}
	// Every release has these tables. listTables also returns those that later releases added.
	commonTables = []string{"labs", "scans"}
	rowCounts    = map[string]int{"labs": 200, "scans": 24, "stays": 200, "survival": 200, "tissue": 100, "visits": 200}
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
	rpctest.ServeTunnel(writer, address.(string), io.Copy)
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

func (a *alliance) listTables() []string {
	site, _ := a.openSite(siteNames[0])
	tables, err := site.ListTables()
	require.NoError(a.t, err)
	return slices.Sorted(slices.Values(tables))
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
	// Details is nil for the releases before 0.7.0.
	Details *storedDetails `json:"details,omitempty"`
}

// storedDetails covers what releases store from 0.7.0 on.
type storedDetails struct {
	Zones protocol.Zones `json:"zones"`
	// The balances are the first site's, with their Rényi costs.
	ExchangeBalance protocol.Balance `json:"exchange_balance"`
	SiteBalance     protocol.Balance `json:"site_balance"`
	// UnpaidInputChecks is keyed by noise scale.
	UnpaidInputChecks map[int]int `json:"unpaid_input_checks"`
	// ApprovedSchemas is keyed by table, and SampleDigests by generator ID.
	ApprovedSchemas map[string]digest.Digest `json:"approved_schemas"`
	SampleDigests   map[string]digest.Digest `json:"sample_digests"`
	// UnalteredPool is the last version before any table had a second revision.
	UnalteredPool poolContent `json:"unaltered_pool"`
	// ViewDigests covers each table's view schemas and seeded draws, a cohort, and the classifier of the scans.
	ViewDigests map[string]digest.Digest `json:"view_digests"`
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
	for _, table := range a.listTables() {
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
	for _, table := range a.listTables() {
		release, err := siteClient.GetRelease(a.ctx, table)
		require.NoError(a.t, err)
		content.Releases = append(content.Releases, release)
	}
}

// readContent reads again what the release that wrote expected read.
func (a *alliance) readContent(expected storedContent) storedContent {
	actual := storedContent{Pool: a.readPool(expected.Pool.Version), AuditHead: expected.AuditHead}
	a.readSite(&actual)
	if expected.Details != nil {
		actual.Details = a.readDetails(expected.Details.UnalteredPool.Version, expected.Pool.Version)
	}
	return actual
}

func (a *alliance) readDetails(unalteredNumber, number int64) *storedDetails {
	site, siteClient := a.openSite(siteNames[0])
	directory, directoryError := a.openClient(pki.OperatorName).GetDirectory(a.ctx, 0)
	account, accountError := siteClient.GetAccount(a.ctx)
	siteBudget, budgetError := site.GetBudget()
	artifacts, artifactError := site.ListArtifacts()
	require.NoError(a.t, errors.Join(directoryError, accountError, budgetError, artifactError))
	details := &storedDetails{
		Zones: directory.Zones, ExchangeBalance: account.Balance, SiteBalance: siteBudget.Balance,
		UnpaidInputChecks: siteBudget.InputChecks.CountUnpaid(),
		ApprovedSchemas:   map[string]digest.Digest{}, SampleDigests: map[string]digest.Digest{},
		UnalteredPool: a.readPool(unalteredNumber), ViewDigests: a.readViewDigests(number),
	}
	for _, info := range artifacts {
		if info.Kind != protocol.ArtifactGenerator {
			continue
		}
		approved, err := site.LoadApprovedSchema(info.Table)
		require.NoError(a.t, err)
		details.ApprovedSchemas[info.Table] = approved.Digest()
		upload := a.loadGenerator(site, info).sampleUpload(a.t, "pinned")
		details.SampleDigests[info.ID.String()] = digest.Sum(upload.Content)
	}
	return details
}

func (a *alliance) readViewDigests(number int64) map[string]digest.Digest {
	pool, err := client.Open(a.getPath(localcluster.ReaderName))
	require.NoError(a.t, err)
	defer pool.Close()
	version, err := pool.OpenVersion(a.ctx, number)
	require.NoError(a.t, err)
	digests := map[string]digest.Digest{}
	addSelection := func(name string, selection client.Selection) *client.View {
		view, err := version.OpenSelection(a.ctx, selection)
		require.NoError(a.t, err)
		content := []byte(view.Schema.Document())
		for listed, err := range view.ListBatches(a.ctx) {
			require.NoError(a.t, err)
			file, err := view.ReadBatch(a.ctx, listed, nil)
			require.NoError(a.t, err)
			content = append(content, file...)
		}
		digests[selection.Table+"/"+name] = digest.Sum(content)
		return view
	}
	for _, table := range a.listTables() {
		addSelection("published", client.Selection{Table: table, Kind: client.ViewPublished, IncludesRecalled: true})
		addSelection("seed-1", client.Selection{Table: table, Seed: 1})
		view := addSelection("rows-500-seed-2", client.Selection{Table: table, DrawnRowCount: 500, Seed: 2})
		if view.Schema.HasImages() {
			classifier, err := view.GetClassifier(a.ctx)
			require.NoError(a.t, err)
			digests[table+"/classifier"] = digest.Sum(codec.Marshal([]any{
				classifier.HiddenWeights, classifier.HiddenBiases,
				classifier.OutputWeights, classifier.OutputBiases, classifier.Labels,
			}))
		}
	}
	addSelection("cohort", client.Selection{Table: "labs", DrawnRowCount: 500, Where: "age >= 60 AND sex = 'F'"})
	return digests
}

type storedGenerator struct {
	generator.Generator
	info        state.ArtifactInfo
	tableSchema *schema.Schema
}

func (g storedGenerator) sampleUpload(t *testing.T, seed string) batch.Upload {
	upload, err := generator.SampleUpload(g.tableSchema, g.Generator, digest.Sum([]byte(seed)), rowCounts[g.info.Table])
	require.NoError(t, err)
	return upload
}

func (a *alliance) loadArtifact(site *state.Site, info state.ArtifactInfo) (_ *schema.Schema, model []byte) {
	tableSchema, schemaError := site.LoadRevision(info.Table, info.Revision)
	artifact, artifactError := site.LoadArtifact(info.ID)
	require.NoError(a.t, errors.Join(schemaError, artifactError))
	return tableSchema, artifact.Model
}

func (a *alliance) loadGenerator(site *state.Site, info state.ArtifactInfo) storedGenerator {
	tableSchema, model := a.loadArtifact(site, info)
	source, err := kind.LoadGenerator(tableSchema, model)
	require.NoError(a.t, err)
	return storedGenerator{source, info, tableSchema}
}

// loadModels decodes the first site's newest models of table.
func (a *alliance) loadModels(table string) (storedGenerator, screen.Reference) {
	site, _ := a.openSite(siteNames[0])
	artifacts, err := site.ListArtifacts()
	require.NoError(a.t, err)
	newest := map[protocol.ArtifactKind]state.ArtifactInfo{}
	for _, info := range artifacts {
		if info.Table == table && info.Sequence > newest[info.Kind].Sequence {
			newest[info.Kind] = info
		}
	}
	reference, err := kind.LoadReference(a.loadArtifact(site, newest[protocol.ArtifactReference]))
	require.NoError(a.t, err)
	return a.loadGenerator(site, newest[protocol.ArtifactGenerator]), reference
}
