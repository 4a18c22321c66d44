package e2e

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

var revisionDocuments = []string{
	`{name: labs, kind: table, one_row_per_patient: true, label: sepsis, columns: [
		{name: pulse, type: integer, min: 20, max: 200}, {name: ward, type: category, values: [a, b]},
		{name: sepsis, type: category, values: ["0", "1"]}]}`,
	`{name: labs, kind: table, one_row_per_patient: true, label: sepsis, columns: [
		{name: pulse, type: integer, min: 20, max: 200}, {name: ward, type: category, values: [a, b, c]},
		{name: lactate, type: float, min: 0, max: 12}, {name: sepsis, type: category, values: ["0", "1"]}]}`,
	`{name: labs, kind: table, one_row_per_patient: true, outcomes: [sepsis, death], constraints: ["pulse > 40"], columns: [
		{name: pulse, type: integer, min: 20, max: 200}, {name: ward, type: category, values: [a, b, c]},
		{name: lactate, type: float, min: 0, max: 12}, {name: sepsis, type: category, values: ["0", "1"]},
		{name: death, type: category, values: ["0", "1"]}]}`,
}

// writeFile returns the path of a new file in the cluster's directory.
func (a alliance) writeFile(t *testing.T, name, content string) string {
	require.NoError(t, os.WriteFile(a.getPath(name), []byte(content), 0o600))
	return a.getPath(name)
}

// simulateRevisionRecords returns a CSV file with the columns of every revision.
func simulateRevisionRecords(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 1))
	drawFlag := func(logOdds float64) int { return int(random.Float64() + 1/(1+math.Exp(-logOdds))) }
	var records strings.Builder
	records.WriteString("pulse,ward,lactate,sepsis,death\n")
	for range 20_000 {
		severity := random.NormFloat64()
		fmt.Fprintf(&records, "%.0f,%c,%.1f,%d,%d\n", max(45, 90+10*severity+8*random.NormFloat64()),
			"aaaaaaaaabbbbbbbbbbc"[random.IntN(20)], max(0, 5+severity), drawFlag(severity-1), drawFlag(severity-1.5))
	}
	return records.String()
}

// publishingSite publishes in the background, except while its mutex is held.
type publishingSite struct {
	sync.Mutex
	name string
}

func (a alliance) publishUntilDone(ctx context.Context, t *testing.T, site *publishingSite) {
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		site.Lock()
		result := a.runAtSite(site.name, "publish", "--table", "labs", "--rows", "10000")
		site.Unlock()
		assert.Zero(t, result.exitStatus, "%s: %s%s", site.name, result.stdout, result.stderr)
	}
}

// trainRevision restarts the site, which would otherwise announce its artifacts at the next full minute.
func (a alliance) trainRevision(t *testing.T, site *publishingSite, arguments ...string) {
	arguments = append(arguments, "--table", "labs", "--input", a.getPath(site.name+".csv"), "--one-row-per-patient")
	a.runAtSite(site.name, "train", arguments...).requireExitStatus(t, 0)
	site.Lock()
	defer site.Unlock()
	killProcess(t, a.directory, site.name)
	a.startStoppedProcesses(t)
}

func (a alliance) waitForRevision(t *testing.T, expected int) (card client.Card) {
	require.Eventually(t, func() bool {
		card = decodeOutput[[]client.Card](t, a.runAs("reader", "pool", "show", "--json"), 0)[0]
		return card.ConsensusRevision == expected
	}, waitTimeout, 5*pollInterval)
	return card
}

func TestTableIsAlteredTwiceUnderLoadAcrossAFailover(t *testing.T) {
	t.Parallel()
	a := alliance{startCluster(t, "--sites", "8")}
	alterTable := func(document string) commandResult {
		return a.runAs(
			"operator",
			"alliance",
			"alter-table",
			"--json",
			"--schema",
			a.writeFile(t, "labs.yaml", document),
		)
	}
	getStatus := func() (status protocol.Status) {
		result := a.runAs("operator", "alliance", "status", "--json")
		return decodeOutput[protocol.Status](t, result, result.exitStatus)
	}
	require.Contains(t, alterTable(revisionDocuments[0]).requireExitStatus(t, 1).stderr, "not registered")
	a.runAs("operator", "alliance", "add-table", "--schema", a.getPath("labs.yaml")).requireExitStatus(t, 0)
	var sites []*publishingSite
	for index, name := range localcluster.ListSiteNames(8) {
		sites = append(sites, &publishingSite{name: name})
		inputPath := a.writeFile(t, name+".csv", simulateRevisionRecords(uint64(index)))
		a.runAtSite(
			name,
			"train",
			"--table",
			"labs",
			"--input",
			inputPath,
			"--one-row-per-patient",
		).requireExitStatus(
			t,
			0,
		)
	}
	require.Eventually(t, func() bool { return getStatus().Tables[0].IsCalibrated }, waitTimeout, pollInterval)
	ctx, cancel := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer cancel()
	for _, site := range sites {
		load.Go(func() { a.publishUntilDone(ctx, t, site) })
	}
	pulledFiles := map[int64][]map[string]digest.Digest{}
	pullViews := func(version int64) []map[string]digest.Digest {
		return []map[string]digest.Digest{
			a.pullVersion(t, version, "consensus"),
			a.pullVersion(t, version, "published"),
		}
	}

	for revision := 2; revision <= 3; revision++ {
		pinned := a.waitForRevision(t, revision-1).Version
		pulledFiles[pinned] = pullViews(pinned)
		if revision == 3 {
			killProcess(t, a.directory, getStatus().Leader)
		}
		for range 2 {
			require.Equal(
				t,
				revision,
				decodeOutput[protocol.Alteration](t, alterTable(revisionDocuments[revision-1]), 0).Revision,
			)
		}
		approval := []string{"--accept-revision", strconv.Itoa(revision)}
		a.trainRevision(t, sites[0], approval...)
		early := a.publishBatch(t, sites[0].name, fmt.Sprint("early-", revision))
		require.Equal(t, revision-1, early.Revision.GetNumber(), "one site opens no revision")
		for _, site := range sites[1 : 9-revision] {
			a.trainRevision(t, site, approval...)
		}
	}
	card := a.waitForRevision(t, 3)
	require.Equal(t, 8, card.ConsensusSiteCount)
	require.Contains(
		t,
		a.runAtSite("site-8", "status").stdout,
		`revision 2 adds value "c" of column "ward", column "lactate"`,
	)
	for site, expected := range map[int]int{5: 3, 6: 2, 7: 1} {
		a.trainRevision(t, sites[site])
		require.Equal(t, expected, a.publishBatch(t, sites[site].name, "last").Revision.GetNumber())
	}
	cancel()
	load.Wait()
	require.Zero(t, getStatus().Tables[0].RejectedCount)
	for version, expected := range pulledFiles {
		require.Equal(t, expected, pullViews(version))
	}
	a.checkRevisedViews(t, card.Version)

	require.Equal(t, 2, decodeOutput[protocol.Alteration](t, alterTable(revisionDocuments[1]), 0).Revision)
	refusal := alterTable(strings.Replace(revisionDocuments[2], "max: 12", "max: 30", 1))
	require.Contains(t, refusal.requireExitStatus(t, 1).stderr, `max of column "lactate" changes from 12 to 30`)
	exportPath := a.getPath("ledger.jsonl")
	a.runAs("auditor", "audit", "export", "--output", exportPath).requireExitStatus(t, 0)
	report := a.runAs("auditor", "audit", "report", exportPath).requireExitStatus(t, 0).stdout
	require.Equal(t, 2, strings.Count(report, "altered table labs to revision"))
}

// checkRevisedViews checks that lactate is missing exactly in the published batches of the first revision.
func (a alliance) checkRevisedViews(t *testing.T, number int64) {
	pool, err := client.Open(a.getPath("reader"))
	require.NoError(t, err)
	defer pool.Close()
	version, err := pool.OpenVersion(t.Context(), number)
	require.NoError(t, err)
	for _, kind := range []client.ViewKind{client.ViewConsensus, client.ViewPublished} {
		view, err := version.OpenView(t.Context(), "labs", kind)
		require.NoError(t, err)
		require.Equal(t, 3, view.Revision)
		lactate := view.Schema.FindColumn("lactate")
		for source, err := range view.ListBatches(t.Context()) {
			require.NoError(t, err)
			rows, err := view.ReadRows(t.Context(), source)
			require.NoError(t, err)
			expectedShare := 0.0
			if kind == client.ViewPublished && source.Revision == protocol.FirstRevision {
				expectedShare = 1
			}
			missingCount := bytes.Count(rows.Columns[lactate], []byte{view.Schema.Columns[lactate].MissingCode()})
			require.InDelta(t, expectedShare, float64(missingCount)/float64(rows.RowCount), 0.02)
		}
	}
}
