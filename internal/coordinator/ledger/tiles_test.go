package ledger_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/protocol/tile"
	"cirrus.example/cirrus/test/overlaytest"
	"cirrus.example/cirrus/test/slowtest"
)

// ledgerPair applies each command to a ledger that seals and to one that does not.
type ledgerPair struct {
	t             *testing.T
	random        *rand.Rand
	workload      *ledgertest.Workload
	plain, sealed *kv.Memory
	tiles         ledgertest.Tiles
	// plannedSeals are applied some commands after they were planned.
	plannedSeals  []*ledger.SealTile
	attachedCount int
}

func newLedgerPair(t *testing.T, seed uint64) *ledgerPair {
	p := &ledgerPair{
		t: t, random: rand.New(rand.NewPCG(seed, 9)), workload: ledgertest.NewWorkload(seed),
		plain: kv.NewMemory(), sealed: kv.NewMemory(), tiles: ledgertest.Tiles{},
	}
	p.workload.Initialize(p.plain)
	p.workload.Initialize(p.sealed)
	return p
}

func encodeTestCommand[Value any](actor protocol.Peer, command ledger.Command[Value]) []byte {
	return ledger.EncodeCommand(actor, 1_900_000_000_000, command)
}

// loadForCommand fails the test if a verdict, model or recall waits for a tile of the pool log.
func (p *ledgerPair) loadForCommand(descriptor protocol.TileDescriptor, layout *protocol.Layout) (*tile.Tile, error) {
	require.NotContains(p.t, []protocol.TileKind{protocol.TileLeaves, protocol.TileHashes}, descriptor.Kind)
	return p.tiles.LoadTile(descriptor, layout)
}

// applyToSealed does what the leader does for a command that needs sealed records.
func (p *ledgerPair) applyToSealed(command []byte) *ledger.Result {
	trial := ledger.ApplyUnsigned(p.sealed.Clone(), command)
	needsRecords := errors.Is(trial.Err, ledger.ErrSealed)
	entries, _ := trial.Value.([]ledger.BlockResult)
	for _, entry := range entries {
		needsRecords = needsRecords || errors.Is(entry.Err, ledger.ErrSealed)
	}
	if needsRecords {
		var err error
		command, err = ledger.AttachSealedRecords(p.sealed, p.loadForCommand, ledgertest.Coordinator, command)
		require.NoError(p.t, err)
		p.attachedCount++
	}
	return ledger.ApplyUnsigned(p.sealed, command)
}

func (p *ledgerPair) applyToBoth(command []byte) *ledger.Result {
	expected := ledger.ApplyUnsigned(p.plain, command)
	require.Equal(p.t, expected, p.applyToSealed(command))
	return expected
}

func (p *ledgerPair) applySeal(seal *ledger.SealTile) error {
	return ledger.ApplyUnsigned(p.sealed, encodeTestCommand(ledgertest.Coordinator, *seal)).Err
}

func (p *ledgerPair) sealEverything() {
	for _, kind := range protocol.TileKinds {
		for seal := p.tiles.PlanSeal(p.sealed, kind, 1000); seal != nil; seal = p.tiles.PlanSeal(p.sealed, kind, 1000) {
			require.NoError(p.t, p.applySeal(seal))
		}
	}
}

func (p *ledgerPair) sealAtRandom() {
	if len(p.plannedSeals) > 0 && p.random.IntN(3) == 0 {
		if err := p.applySeal(p.plannedSeals[0]); err != nil {
			require.Equal(p.t, protocol.CodeConflict, protocol.GetCode(err), err)
		}
		p.plannedSeals = p.plannedSeals[1:]
	}
	kind := protocol.TileKinds[p.random.IntN(len(protocol.TileKinds))]
	if seal := p.tiles.PlanSeal(p.sealed, kind, 2+p.random.IntN(100)); seal != nil && len(p.plannedSeals) < 3 {
		p.plannedSeals = append(p.plannedSeals, seal)
	}
}

// drawModel sometimes names a recalled batch or another kind of entry.
func (p *ledgerPair) drawModel() []byte {
	last, err := poollog.FindLastModel(p.plain, ledgertest.TableName)
	require.NoError(p.t, err)
	recalls, err := poollog.GetEntries(p.plain, poollog.ListRecallIndexes(p.plain))
	require.NoError(p.t, err)
	directory := ledger.GetDirectory(p.plain)
	fileDigest := ledgertest.MakeDigest(p.random.Uint64())
	model := ledger.RegisterModel{
		Table: ledgertest.TableName, PreviousModelIndex: last.Index, ColluderCount: directory.ColluderCount,
		Layout: ledgertest.NewLayout(directory, fileDigest, fileDigest),
	}
	isCareless := p.random.IntN(3) == 0
	for index := range poollog.GetVersion(p.plain) {
		entry, err := poollog.GetEntry(p.plain, index)
		require.NoError(p.t, err)
		isUsable := entry.Kind == protocol.EntryBatch && !ledger.GetMember(p.plain, entry.Site).IsSuspended
		for _, recall := range recalls {
			isUsable = isUsable && !entry.IsRecalledBy(recall)
		}
		if isUsable || (isCareless && p.random.IntN(20) == 0) {
			model.SourceIndexes = append(model.SourceIndexes, index)
		}
	}
	return encodeTestCommand(ledgertest.StorageNode, model)
}

func (p *ledgerPair) drawRelease() protocol.Release {
	return ledger.GetRelease(p.plain, 1+p.random.Uint64N(ledger.GetLastSequence(p.plain)))
}

// drawCommand adds the commands that read old records to those of the workload.
func (p *ledgerPair) drawCommand() []byte {
	release := p.drawRelease()
	committed := layoutlog.FindLayout(p.plain, release.FileDigest)
	other := ledgertest.NewLayout(
		ledger.GetDirectory(p.plain),
		release.FileDigest,
		ledgertest.MakeDigest(p.random.Uint64()),
	)
	switch p.random.IntN(25) {
	case 0, 1:
		return p.drawModel()
	case 2:
		return encodeTestCommand(ledgertest.Operator, ledger.Recall{
			RequestID: fmt.Sprint(
				"r",
				p.random.Uint64(),
			),
			Site:      release.Site,
			ReleaseID: release.ReleaseID,
			Reason:    "test",
			Table:     []string{"", release.Table}[p.random.IntN(2)],
		})
	case 3:
		return encodeTestCommand(ledgertest.StorageNode, ledger.AbortAttempts{committed.Attempt, other.Attempt})
	case 4:
		replacement := protocol.LayoutReplacement{PreviousAttemptID: committed.AttemptID, Layout: other}
		return encodeTestCommand(ledgertest.StorageNode, ledger.ReplaceLayouts{replacement})
	default:
		return p.workload.NextCommand(p.plain)
	}
}

// historyAnswers holds the answers to every query of old records.
type historyAnswers struct {
	Events       []protocol.Event
	Releases     []protocol.Release
	SiteReleases [][]protocol.Release
	Pages        []protocol.Page
	Trees        []tlog.Tree
	LogIndexes   []protocol.LogIndex
	// Attempts is what a storage node with an empty catalog copies.
	Attempts map[digest.Digest]protocol.AttemptID
}

func queryHistory(store kv.Reader) (answers historyAnswers, _ error) {
	answers.Events = ledger.ListEvents(store, 0, math.MaxInt)
	for _, member := range ledger.GetDirectory(store).Members {
		request := protocol.ListReleasesRequest{MaxCount: 1000}
		answers.SiteReleases = append(answers.SiteReleases, ledger.ListReleases(store, member.Name, request))
	}
	for version := int64(1); version <= poollog.GetVersion(store); version++ {
		tree, treeError := poollog.GetTree(store, version)
		page, pageError := poollog.GetPage(store, protocol.PageRequest{Version: version, Start: version / 2})
		logIndex, err := poollog.GetLogIndex(
			store,
			protocol.LogIndexRequest{Table: ledgertest.TableName, Version: version},
		)
		if err := errors.Join(treeError, pageError, err); err != nil {
			return answers, err
		}
		answers.Trees = append(answers.Trees, tree)
		answers.Pages = append(answers.Pages, page)
		answers.LogIndexes = append(answers.LogIndexes, logIndex)
	}
	catalog := kv.NewMemory()
	for layout := range layoutlog.ScanLayouts(store, 0) {
		layoutlog.AppendLayout(catalog, layout)
	}
	if copied, expected := layoutlog.GetTotals(catalog), layoutlog.GetTotals(store); copied != expected {
		return answers, fmt.Errorf("the copied layouts have the totals %+v; expected %+v", copied, expected)
	}
	answers.Attempts = map[digest.Digest]protocol.AttemptID{}
	for sequence := range ledger.GetLastSequence(store) {
		release := ledger.GetRelease(store, sequence+1)
		answers.Releases = append(answers.Releases, release)
		answers.Attempts[release.FileDigest] = layoutlog.FindLayout(catalog, release.FileDigest).AttemptID
	}
	return answers, nil
}

func (p *ledgerPair) requireSameAnswers() {
	expected, err := queryHistory(p.plain)
	require.NoError(p.t, err)
	actual, err := ledger.ReadHistory(p.sealed, p.tiles.LoadTile, queryHistory)
	require.NoError(p.t, err)
	require.Equal(p.t, expected, actual)
	// These need no tile.
	require.Equal(p.t, ledger.GetStatus(p.plain), ledger.GetStatus(p.sealed))
	require.Equal(p.t, ledger.ListPanels(p.plain), ledger.ListPanels(p.sealed))
	require.Equal(p.t, ledger.GetTrailHead(p.plain), ledger.GetTrailHead(p.sealed))
}

func (p *ledgerPair) runCommands(count int) {
	for range count {
		p.applyToBoth(p.drawCommand())
		p.sealAtRandom()
	}
}

func TestSealingChangesNoOutcomeAndNoAnswer(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := newLedgerPair(t, seed)
			for range 3 {
				p.runCommands(400)
				p.requireSameAnswers()
			}
			require.Greater(t, p.attachedCount, 50)
			require.GreaterOrEqual(t, poollog.FindLastModelIndex(p.plain, ledgertest.TableName), int64(0))
			for _, kind := range protocol.TileKinds {
				require.Greater(t, ledger.GetSealedEnd(p.sealed, kind), ledger.GetSealableEnd(p.sealed, kind)/2, kind)
			}
		})
	}
}

func TestSealedRecordIsNeverTakenForAbsent(t *testing.T) {
	p := newLedgerPair(t, 1)
	l := &ledgertest.Ledger{ReadWriter: p.sealed}
	var commands []ledger.RegisterRelease
	for index := range 6 {
		manifest := ledgertest.NewManifest(ledgertest.GetSiteName(3), ledgertest.TableName, fmt.Sprint("old-", index))
		commands = append(commands, l.NewRegisterCommand(manifest))
		release := ledgertest.MustExecute(l, ledgertest.StorageNode, commands[index])
		state, _ := ledger.GetPanel(l, release.Sequence)
		l.DecideRelease(release.Sequence, ledgertest.NewStatistics(len(state.Policy.ReferenceThresholds), true))
	}
	p.sealEverything()
	before := computeStateDigest(p.sealed)
	repeat := encodeTestCommand(ledgertest.StorageNode, commands[0])
	abort := encodeTestCommand(ledgertest.StorageNode, ledger.AbortAttempts{{}, commands[0].Layout.Attempt})
	loadNothing := func(protocol.TileDescriptor, *protocol.Layout) (*tile.Tile, error) {
		return nil, errors.New("no node answers")
	}
	for _, command := range [][]byte{repeat, abort} {
		require.ErrorIs(t, ledger.ApplyUnsigned(p.sealed, command).Err, ledger.ErrSealed)
		_, err := ledger.AttachSealedRecords(p.sealed, loadNothing, ledgertest.Coordinator, command)
		require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
	}
	_, err := ledger.ReadHistory(p.sealed, loadNothing, func(store kv.Reader) (*protocol.Release, error) {
		return ledger.CheckManifest(store, &commands[0].Manifest.Statement, 0)
	})
	require.Equal(t, protocol.CodeUnavailable, protocol.GetCode(err))
	require.Equal(t, before, computeStateDigest(p.sealed))

	fresh := l.NewRegisterCommand(ledgertest.NewManifest(ledgertest.GetSiteName(3), ledgertest.TableName, "new"))
	results := ledgertest.MustExecute(l, ledgertest.Coordinator, ledger.Block{
		{Node: ledgertest.StorageNode.Name, Registration: &commands[0]},
		{Node: ledgertest.StorageNode.Name, Registration: &fresh},
	})
	require.ErrorIs(t, results[0].Err, ledger.ErrSealed)
	require.NoError(t, results[1].Err)
}

func TestRefusedSealDeletesNothing(t *testing.T) {
	p := newLedgerPair(t, 2)
	for range 100 {
		p.applyToBoth(p.workload.NextCommand(p.plain))
	}
	for name, change := range map[string]func(*ledger.SealTile){
		"other records":  func(seal *ledger.SealTile) { seal.Checksum++ },
		"gap":            func(seal *ledger.SealTile) { seal.Start++ },
		"longer range":   func(seal *ledger.SealTile) { seal.End++ },
		"unknown kind":   func(seal *ledger.SealTile) { seal.Kind = "other" },
		"outdated epoch": func(seal *ledger.SealTile) { seal.Layout.Epoch++ },
		"collected shards": func(seal *ledger.SealTile) {
			seal.Layout.AttemptID[0]++
			p.applyToBoth(encodeTestCommand(ledgertest.StorageNode, ledger.AbortAttempts{seal.Layout.Attempt}))
		},
	} {
		seal := p.tiles.PlanSeal(p.sealed, protocol.TileEvents, 20)
		change(seal)
		before := computeStateDigest(p.sealed)
		require.Error(t, p.applySeal(seal), name)
		require.Equal(t, before, computeStateDigest(p.sealed), name)
	}
}

func TestRecentPendingReleasePostponesTheSeal(t *testing.T) {
	l := &ledgertest.Ledger{ReadWriter: newLedgerPair(t, 3).sealed, TimeMs: 1000}
	firstSequence := ledger.GetLastSequence(l) + 1
	for index := range 3 {
		manifest := ledgertest.NewManifest(ledgertest.GetSiteName(3), ledgertest.TableName, fmt.Sprint(index))
		ledgertest.MustExecute(l, ledgertest.StorageNode, l.NewRegisterCommand(manifest))
	}
	limits := ledger.SealLimits{End: math.MaxInt64, MinRecordCount: 2, MinPendingTimeMs: l.TimeMs}
	_, seal := ledger.PlanSeal(l, protocol.TileReleases, limits)
	require.Equal(t, firstSequence, seal.End)
	limits.MinPendingTimeMs++
	_, seal = ledger.PlanSeal(l, protocol.TileReleases, limits)
	require.Equal(t, []uint64{firstSequence, firstSequence + 1}, seal.RetainedIndexes)
}

var plantsBugs = flag.Bool("planted-bugs", false, "compile each planted sealing bug, and expect a test to fail")

var plantedSealingBugs = []struct{ name, file, original, replacement string }{
	{"sealed record taken for absent", "sealed_reads.go", "\t\tg.refuseSealed(key)\n", ""},
	{"unreadable tile taken for empty", "sealed_reads.go", "loaded, err = r.loadTile(descriptor, layout)",
		"if loaded, _ = r.loadTile(descriptor, layout); loaded == nil { loaded = new(tile.Tile) }"},
	{"scan skips a record", "sealed_reads.go", "s.makeKey(loaded.End)", "s.makeKey(loaded.End + 1)"},
	{"deleted records not compared", "tiles.go", "checksum != c.Checksum", "false"},
	{"seal repeated or out of order", "tiles.go", " || c.Start != GetSealedEnd(tx, c.Kind)", ""},
	{"collected tile committed", "tiles.go", "err != nil {\n\t\treturn empty, err\n\t}\n\ttx.ReadWriter",
		"err != nil {\n\t}\n\ttx.ReadWriter"},
	{"layout of a tile deleted", "seal_plan.go", "retainIf(IsTile(", "retainIf(false && IsTile("},
	{"policy deleted", "seal_plan.go", "retainIf(event.Policy != nil)", "recordDeleted"},
	{"pending release deleted", "seal_plan.go", "\t}\n\treturn recordRetained", "\t}\n\treturn recordDeleted"},
	{"recent rejection deleted", "seal_plan.go", "retainIf(p.recentRejections[sequence])", "recordDeleted"},
	{"recall deleted", "seal_plan.go", "retainIf(entry.Kind != protocol.EntryBatch)", "recordDeleted"},
	{"last model deleted", "seal_plan.go", "== entry.Index)", "< 0)"},
	{"unsealed model dropped", "seal_plan.go", " && uint64(index) < GetSealedEnd(tx, protocol.TileLeaves)", ""},
	{"hash for appends deleted", "../../protocol/poollog/sealing.go", "(position+2)<<level", "(position+1)<<level"},
	{"recall of a sealed batch ignored", "sealed_batches.go", "] = recall.ReleaseID", `] = ""`},
}

func TestPlantedSealingBugsAreCaught(t *testing.T) {
	for _, bug := range plantedSealingBugs {
		t.Run(bug.name, func(t *testing.T) {
			source := overlaytest.EditSource(t, bug.file, bug.original, bug.replacement)
			if !*plantsBugs {
				t.Skip("run with -planted-bugs")
			}
			overlayPath := overlaytest.WriteOverlay(t, map[string]string{bug.file: source})
			// A build error fails the command too, so the outcome is read from the output.
			output, _ := exec.Command("go", "test", "-overlay", overlayPath, "-vet=off", "-failfast",
				"-run", "Seal", "-skip", "Planted", ".").CombinedOutput()
			require.Contains(t, string(output), "--- FAIL: Test")
		})
	}
}

func TestAbandonedTileOfLayoutsIsReplacedAndALostOneRestored(t *testing.T) {
	l := newViewLedger(t, protocol.LatestClusterVersion, 3).Ledger
	seal := ledgertest.Tiles{}.PlanSeal(l, protocol.TileLayouts, 100)
	ledgertest.MustExecute(l, ledgertest.Coordinator, *seal)
	listTiles := func() []protocol.TileDescriptor {
		return ledger.ListTiles(l, protocol.TileRequest{Kind: protocol.TileLayouts}, 9)
	}
	sealed, directory := listTiles()[0], ledger.GetDirectory(l)

	restored := ledgertest.NewLayout(directory, sealed.Digest, ledgertest.MakeDigest("second attempt"))
	requireNoChange(t, l, "", ledgertest.Operator, ledger.RestoreTile{Layout: restored})
	restore := ledger.RestoreTile{PreviousAttemptID: seal.Layout.AttemptID, Layout: restored}
	restore.Layout.Epoch++
	requireNoChange(t, l, protocol.CodeOutdatedLayout, ledgertest.Operator, restore)
	restore.Layout = restored
	ledgertest.MustExecute(l, ledgertest.Operator, restore)
	layout, err := ledger.FindTileLayout(l, sealed.Digest)
	require.NoError(t, err)
	require.Equal(t, restored.Attempt, layout.Attempt)

	rebuiltDigest := ledgertest.MakeDigest("rebuilt")
	replace := ledger.ReplaceLayoutTile{
		Abandoned: sealed,
		Layout:    ledgertest.NewLayout(directory, rebuiltDigest, rebuiltDigest),
	}
	requireNoChange(t, l, protocol.CodeConflict, ledgertest.Coordinator, replace)
	require.Empty(t, ledger.ListAbandonedLayoutTiles(l))
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.AbandonFiles{restored.Attempt})
	require.Equal(t, []protocol.TileDescriptor{sealed}, ledger.ListAbandonedLayoutTiles(l))
	ledgertest.MustExecute(l, ledgertest.Coordinator, replace)
	require.Empty(t, ledger.ListAbandonedLayoutTiles(l))
	require.Equal(t, rebuiltDigest, listTiles()[0].Digest)
}

func TestInventoryKeysSufficeToListTheUnpooledReleases(t *testing.T) {
	l := newViewLedger(t, protocol.LatestClusterVersion, 1).Ledger
	accepted := ledger.GetLastSequence(l)
	rejected, pending := registerSiteRelease(l, 1, "rejected"), registerSiteRelease(l, 2, "pending")
	l.DecideRelease(rejected, failing)
	inventory := kv.NewMemory()
	for key, value := range l.Scan(nil, []byte{0xff}) {
		if ledger.IsInventoryKey(key) {
			inventory.Set(key, value)
		}
	}
	require.Less(t, len(dumpStore(inventory)), len(dumpStore(l))/2)
	require.Equal(
		t,
		[]uint64{rejected, pending},
		slices.Collect(ledger.ScanUnpooledSequences(inventory, accepted, pending+1)),
	)
	require.Equal(t, ledger.GetRelease(l, pending), ledger.GetRelease(inventory, pending))
}
