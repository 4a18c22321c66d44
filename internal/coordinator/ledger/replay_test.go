package ledger_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

var releaseName = flag.String("write-release", "", "store a command log in testdata under this release number")

// commandLog is what one release made of a sequence of commands.
type commandLog struct {
	InitialPairs [][2][]byte
	Steps        []commandStep
}

type commandStep struct {
	_       struct{} `cbor:",toarray"`
	Command []byte
	Code    protocol.Code
	// StateDigest covers every pair after every stateDigestInterval commands, and after the last.
	StateDigest []byte
}

const stateDigestInterval = 20

func listPairs(store kv.Reader) (pairs [][2][]byte) {
	for key, value := range store.Scan(nil, []byte{0xff}) {
		pairs = append(pairs, [2][]byte{key, value})
	}
	return pairs
}

func computeStateDigest(store kv.Reader) []byte {
	sum := digest.Sum(codec.Marshal(listPairs(store)))
	return sum[:]
}

// A failure means that replicas of the two releases would diverge. Gate the change on a cluster
// version, and never rewrite the log of a release that has shipped.
func TestCommandLogOfEachReleaseReplaysToTheSameState(t *testing.T) {
	paths, err := filepath.Glob("testdata/release-*.commands")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		compressed, err := os.ReadFile(path)
		require.NoError(t, err)
		encoded, err := zstd.DecodeTo(nil, compressed)
		require.NoError(t, err)
		var log commandLog
		require.NoError(t, codec.Unmarshal(encoded, &log))
		store := kv.NewMemory()
		for _, pair := range log.InitialPairs {
			store.Set(pair[0], pair[1])
		}
		for index, step := range log.Steps {
			result := ledger.ApplyUnsigned(store, step.Command)
			require.Equal(t, step.Code, protocol.GetCode(result.Err), "%s, command %d: %v", path, index, result.Err)
			if step.StateDigest != nil {
				require.Equal(t, step.StateDigest, computeStateDigest(store), "%s, by command %d", path, index)
			}
		}
	}
}

type logRecorder struct {
	*kv.Memory
	commandLog
	tiles ledgertest.Tiles
}

// readHistory passes read the recorder's store, with its sealed records.
func (r *logRecorder) readHistory(read func(history kv.Reader)) {
	_, err := ledger.ReadHistory(r, r.tiles.LoadTile, func(history kv.Reader) (any, error) {
		read(history)
		return nil, nil
	})
	if err != nil {
		panic(err)
	}
}

func (r *logRecorder) applyEncoded(command []byte) {
	step := commandStep{Command: command, Code: protocol.GetCode(ledger.ApplyUnsigned(r, command).Err)}
	if len(r.Steps)%stateDigestInterval == 0 {
		step.StateDigest = computeStateDigest(r)
	}
	r.Steps = append(r.Steps, step)
}

func recordCommand[Value any](r *logRecorder, actor protocol.Peer, command ledger.Command[Value]) {
	r.applyEncoded(ledger.EncodeCommand(actor, int64(1_900_000_000_000+len(r.Steps)), command))
}

func (r *logRecorder) makeLayout(name string) protocol.Layout {
	manifest := protocol.Signed[protocol.Manifest]{Statement: ledgertest.NewManifest("", "", name)}
	directory := ledger.GetDirectory(r)
	directory.StorageNodes = directory.GetTargetNodes()
	return ledgertest.NewRegistration(directory, manifest).Layout
}

func (r *logRecorder) recordModel() {
	last, _ := poollog.FindLastModel(r, ledgertest.TableName)
	recalls, _ := poollog.GetEntries(r, poollog.ListRecallIndexes(r))
	sources := map[string]int64{}
	for index := range poollog.GetVersion(r) {
		var entry *protocol.Entry
		r.readHistory(func(history kv.Reader) { entry, _ = poollog.GetEntry(history, index) })
		isUsable := entry.Kind == protocol.EntryBatch
		for _, recall := range recalls {
			isUsable = isUsable && !entry.IsRecalledBy(recall)
		}
		if isUsable {
			sources[entry.Site] = index
		}
	}
	model := ledger.RegisterModel{
		Table:              ledgertest.TableName,
		PreviousModelIndex: last.Index,
		ColluderCount:      ledger.GetDirectory(r).ColluderCount,
		Layout:             r.makeLayout(fmt.Sprint("model", len(r.Steps))),
	}
	for _, member := range ledger.GetDirectory(r).Members {
		if index, hasBatch := sources[member.Name]; hasBatch {
			model.SourceIndexes = append(model.SourceIndexes, index)
		}
	}
	recordCommand(r, ledgertest.StorageNode, model)
}

// recordAdministration covers the commands that the workload does not draw.
func (r *logRecorder) recordAdministration() {
	operator := ledgertest.Operator
	for index := 7; index < 12; index++ {
		site := ledgertest.GetSitePeer(ledgertest.GetSiteName(index))
		token := ledgertest.MakeDigest(index)
		recordCommand(r, operator, ledger.Invite{Peer: site, TokenDigest: token, Cap: ledgertest.SiteCap})
		recordCommand(
			r,
			ledgertest.Anonymous,
			ledger.Join{Name: site.Name, TokenDigest: token, KeyDigest: token, SigningKey: token[:]},
		)
		recordCommand(
			r,
			site,
			ledger.ChargeArtifact(ledgertest.NewCharge(site.Name, ledgertest.TableName, protocol.ArtifactReference)),
		)
		recordCommand(r, site, ledger.ConfirmCharges{})
	}
	site := ledgertest.GetSitePeer(ledgertest.GetSiteName(7))
	token := ledgertest.MakeDigest("new key")
	recordCommand(
		r,
		operator,
		ledger.Invite{Peer: site, TokenDigest: ledgertest.MakeDigest("renewal"), IsRenewal: true},
	)
	recordCommand(r, operator, ledger.ReplaceKey{Peer: site, TokenDigest: token})
	recordCommand(
		r,
		ledgertest.Anonymous,
		ledger.Join{Name: site.Name, TokenDigest: token, KeyDigest: token, SigningKey: token[:]},
	)
	recordCommand(r, operator, ledger.SetColluderCount{ColluderCount: 3})
	table := ledger.GetDirectory(r).Tables[0]
	recordCommand(r, operator, ledger.AddTable{Name: "other", Schema: "{}", ReferenceChecks: table.ReferenceChecks})
	recordCommand(r, operator, ledger.AddTable{Name: table.Name, Schema: "{ }", ReferenceChecks: table.ReferenceChecks})
	members := protocol.TableMembershipRequest{Table: table.Name, ColluderCount: 2}
	for index := 1; index < 9; index++ {
		members.Members = append(members.Members, ledgertest.GetSiteName(index))
	}
	recordCommand(r, operator, ledger.SetTableMembership(members))
	r.recordModel()
	recordCommand(r, operator, ledger.Resume{})
	recordCommand(r, ledgertest.StorageNode, ledger.AbortAttempts{r.makeLayout("aborted").Attempt})

	recordCommand(
		r,
		operator,
		ledger.ChangeStorageNodes{Add: []protocol.Node{{Name: "storage-2", Address: "storage.invalid:7201"}}},
	)
	r.recordMigration()
}

// recordMigration gives every file a layout on the target nodes.
func (r *logRecorder) recordMigration() {
	var layouts []*protocol.Layout
	r.readHistory(func(history kv.Reader) { layouts = slices.Collect(layoutlog.ScanLayouts(history, 0)) })
	var replacements ledger.ReplaceLayouts
	for _, old := range layouts {
		layout := r.makeLayout(fmt.Sprint(old.FileDigest, old.Epoch))
		layout.FileDigest = old.FileDigest
		if old.IsStripe() {
			layout.FileSize, layout.Options.CompressedSize = old.FileSize, old.Options.CompressedSize
			layout.Options.PackedFiles = old.Options.PackedFiles
		}
		replacements = append(
			replacements,
			protocol.LayoutReplacement{PreviousAttemptID: old.AttemptID, Layout: layout},
		)
	}
	recordCommand(r, ledgertest.StorageNode, replacements)
	// That command is refused, because most of its layouts are sealed.
	refused := r.Steps[len(r.Steps)-1].Command
	attached, err := ledger.AttachSealedRecords(r, r.tiles.LoadTile, ledgertest.Coordinator, refused)
	if err != nil {
		panic(err)
	}
	r.applyEncoded(attached)
}

func (r *logRecorder) requireSuccessSince(t *testing.T, startIndex int) {
	for index := startIndex; index < len(r.Steps); index++ {
		require.Empty(t, r.Steps[index].Code, "command %d", index)
	}
}

// recordOrderedCommand records a command of the operator inside a ledger.Guard.
func recordOrderedCommand[Value any](t *testing.T, r *logRecorder, command ledger.Command[Value]) {
	order := &protocol.RequestOrder{RequestID: fmt.Sprint("request-", len(r.Steps))}
	encodeEntry := func() []byte {
		encoded := ledger.EncodeCommand(ledgertest.Operator, int64(1_900_000_000_000+len(r.Steps)), command)
		entry, err := ledger.AttachGuard(r, ledger.Guard{KeyDigest: digest.Sum(nil), Order: order}, encoded)
		require.NoError(t, err)
		return entry
	}
	refused, _ := ledger.TryCommand(r, encodeEntry())
	order.Revision = protocol.ConvertError(refused.Err).OrderRevision
	r.applyEncoded(encodeEntry())
	r.requireSuccessSince(t, len(r.Steps)-1)
}

func (r *logRecorder) recordNodeRemoval(t *testing.T) {
	recordOrderedCommand(t, r, ledger.Fence{})
	recordOrderedCommand(t, r, ledger.ChangeStorageNodes{Remove: []string{"storage-2"}})
	r.recordMigration()
	require.Len(t, ledger.ListDrainedNodes(r), 1)
	recordCommand(r, ledgertest.Coordinator, ledger.FinishRemoval{StorageEpoch: ledger.GetDirectory(r).StorageEpoch})
	require.Equal(t, []string{"storage-2"}, ledger.ListRemovedStorageNodes(r))
}

// recordStripes packs two files into each of two stripes. It unpacks the first, and abandons the second.
func (r *logRecorder) recordStripes(t *testing.T) {
	startIndex, site := len(r.Steps), ledgertest.GetSiteName(8)
	recordCommand(r, ledgertest.GetSitePeer(site),
		ledger.ChargeArtifact(ledgertest.NewCharge(site, ledgertest.TableName, protocol.ArtifactGenerator)))
	stripes := []protocol.Layout{r.makeLayout("unpacked"), r.makeLayout("abandoned")}
	for stripeIndex := range stripes {
		stripe := &stripes[stripeIndex]
		stripe.FileSize, stripe.Options = 200, protocol.LayoutOptions{CompressedSize: 120}
		var block ledger.Block
		for fileIndex := range 2 {
			manifest := ledgertest.NewManifest(
				site,
				ledgertest.TableName,
				fmt.Sprint("packed-", stripeIndex, "-", fileIndex),
			)
			registration := ledgertest.NewRegistration(
				ledger.GetDirectory(r),
				protocol.Signed[protocol.Manifest]{Statement: manifest},
			)
			stripe.Options.PackedFiles = append(stripe.Options.PackedFiles,
				protocol.PackedFile{FileDigest: registration.Layout.FileDigest, FileSize: 100, CompressedSize: 60})
			registration.FileIndex = fileIndex
			block = append(block, ledger.BlockEntry{
				Node:         ledgertest.StorageNode.Name,
				Registration: &ledger.RegisterRelease{ReleaseRegistration: registration},
			})
		}
		for _, entry := range block {
			entry.Registration.Layout = *stripe
		}
		block.OmitRepeatedLayouts()
		lastSequence := ledger.GetLastSequence(r)
		recordCommand(r, ledgertest.Coordinator, block)
		require.Equal(t, lastSequence+2, ledger.GetLastSequence(r))
	}
	for _, file := range stripes[0].Options.PackedFiles {
		layout := r.makeLayout(file.FileDigest.String())
		layout.FileDigest, layout.FileSize = file.FileDigest, file.FileSize
		recordCommand(r, ledgertest.StorageNode,
			ledger.ReplaceLayouts{{Layout: layout, Stripes: []digest.Digest{stripes[0].FileDigest}}})
	}
	recordOrderedCommand(t, r, ledger.AbandonFiles{stripes[1].Attempt})
	require.Len(t, slices.Collect(layoutlog.ScanAbandoned(r, 0)), 1)
	r.requireSuccessSince(t, startIndex)
}

func (r *logRecorder) recordRevisionAndCap(t *testing.T) {
	startIndex, site := len(r.Steps), ledgertest.GetSiteName(8)
	recordOrderedCommand(t, r, ledger.SetZones{ledgertest.StorageNode.Name: "east", "storage-2": "west"})
	recordOrderedCommand(t, r, ledger.SetLimits{Site: site, Cap: budget.Cap{Accounting: budget.AccountingRenyi}})
	recordOrderedCommand(t, r, ledger.AlterTable{Table: ledgertest.TableName, Revision: 2, Schema: "second"})
	for _, kind := range []protocol.ArtifactKind{protocol.ArtifactGenerator, protocol.ArtifactReference} {
		charge := ledgertest.NewCharge(site, ledgertest.TableName, kind)
		charge.Revision = protocol.NewSchemaRevision(2)
		copy(charge.ArtifactID[protocol.ConcentratedTagOffset:], protocol.ConcentratedTag)
		recordCommand(r, ledgertest.GetSitePeer(site), ledger.ChargeArtifact(charge))
	}
	r.requireSuccessSince(t, startIndex)
}

func (r *logRecorder) writeLog(t *testing.T, name string) {
	r.Steps[len(r.Steps)-1].StateDigest = computeStateDigest(r)
	compressed := zstd.EncodeTo(nil, codec.Marshal(r.commandLog))
	require.NoError(t, os.WriteFile("testdata/release-"+name+".commands", compressed, 0o644))
}

func TestWriteCommandLog(t *testing.T) {
	if *releaseName == "" {
		t.Skip("run with -write-release")
	}
	workload := ledgertest.NewWorkload(1)
	recorder := &logRecorder{Memory: kv.NewMemory(), tiles: workload.EnableSealing(1)}
	workload.Initialize(recorder)
	recorder.InitialPairs = listPairs(recorder)
	for step := 1; step <= 1400; step++ {
		recorder.applyEncoded(workload.NextCommand(recorder))
		if step%50 == 0 {
			recorder.recordModel()
		}
	}
	recorder.recordAdministration()
	recorder.recordStripes(t)
	recorder.recordRevisionAndCap(t)
	recorder.recordNodeRemoval(t)
	recordCommand(recorder, ledgertest.Coordinator, newPoolRestore())
	recorder.writeLog(t, *releaseName)
}

func TestStateHashShowsADifferenceOutsideTheTrail(t *testing.T) {
	first := ledgertest.NewLedger(7, false)
	second := &ledgertest.Ledger{ReadWriter: first.ReadWriter.(*kv.Memory).Clone()}
	require.Equal(t, ledger.GetStateHash(first), ledger.GetStateHash(second))
	ledgertest.MustExecute(first, ledgertest.StorageNode, ledger.AbortAttempts{{AttemptID: protocol.AttemptID{1}}})
	ledgertest.MustExecute(second, ledgertest.StorageNode, ledger.AbortAttempts{{AttemptID: protocol.AttemptID{2}}})
	require.Equal(t, ledger.GetTrailHead(first), ledger.GetTrailHead(second))
	require.NotEqual(t, ledger.GetStateHash(first), ledger.GetStateHash(second))
}

func TestStateHashShowsADifferenceFromBeforeItsVersion(t *testing.T) {
	computeHash := func(quotaBytes int64) uint64 {
		l := ledgertest.NewLedgerAtVersion(protocol.ClusterVersion1, 7, false)
		ledgertest.MustExecute(
			l,
			ledgertest.Operator,
			ledger.SetLimits{Site: ledgertest.GetSiteName(0), QuotaBytes: quotaBytes},
		)
		require.Zero(t, ledger.GetStateHash(l))
		ledgertest.MustExecute(l, ledgertest.Coordinator, ledger.RaiseClusterVersion{
			Version: protocol.ClusterVersion2, Coordinators: []string{ledgertest.Coordinator.Name},
		})
		return ledger.GetStateHash(l)
	}
	require.NotEqual(t, computeHash(1), computeHash(2))
}

// oldValueChecker fails if a command overwrites an append-only key that it has not read.
type oldValueChecker struct {
	kv.ReadWriter
	t      *testing.T
	isRead map[string]bool
}

func (c oldValueChecker) Get(key []byte) []byte {
	c.isRead[string(key)] = true
	return c.ReadWriter.Get(key)
}

func (c oldValueChecker) Set(key, value []byte) {
	require.True(c.t, c.isRead[string(key)] || c.ReadWriter.Get(key) == nil, "key %q", key)
	c.ReadWriter.Set(key, value)
}

func TestStateHashSeesEveryReplacedValue(t *testing.T) {
	for seed := range uint64(5) {
		workload := ledgertest.NewWorkload(seed)
		store := kv.NewMemory()
		workload.Initialize(store)
		for range 300 {
			workload.Apply(oldValueChecker{store, t, map[string]bool{}}, workload.NextCommand(store))
		}
	}
}
