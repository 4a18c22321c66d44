package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
)

func listStorageNodes(names ...string) (nodes []protocol.Node) {
	for _, name := range names {
		nodes = append(nodes, protocol.Node{Name: name, Address: name + ":1"})
	}
	return nodes
}

func newStorageTransaction() *transaction {
	store := kv.NewMemory()
	Initialize(store, &protocol.Genesis{Operator: "operator", StorageNodes: listStorageNodes("a", "b", "c")})
	return &transaction{ReadWriter: store, result: new(Result)}
}

func newCurrentLayout(tx *transaction, file, attempt byte) protocol.Layout {
	directory := GetDirectory(tx)
	return protocol.Layout{
		Attempt:        protocol.Attempt{FileDigest: digest.Digest{file}, AttemptID: protocol.AttemptID{file, attempt}},
		FileSize:       100,
		Epoch:          directory.StorageEpoch,
		DataShardCount: 1,
		Nodes: protocol.ListNames(
			directory.GetTargetNodes(),
		),
		ShardDigests: make([]uint64, len(directory.GetTargetNodes())),
	}
}

func applyStorageCommand[Value any](t *testing.T, tx *transaction, command Command[Value]) Value {
	value, err := command.apply(tx)
	require.NoError(t, err)
	return value
}

func TestAnAttemptIsCommittedOrAbortedButNeverBoth(t *testing.T) {
	tx := newStorageTransaction()
	first := newCurrentLayout(tx, 1, 1)
	delayed := newCurrentLayout(tx, 1, 2)
	replacement := newCurrentLayout(tx, 1, 3)
	require.NoError(t, tx.commitLayout(first))
	require.Equal(
		t,
		[]protocol.Attempt{delayed.Attempt},
		applyStorageCommand(t, tx, AbortAttempts{first.Attempt, delayed.Attempt}).Aborted,
	)
	require.Equal(t, protocol.CodeOutdatedLayout, protocol.GetCode(tx.commitLayout(delayed)))

	applyStorageCommand(t, tx, ReplaceLayouts{
		{PreviousAttemptID: first.AttemptID, Layout: delayed},
		{PreviousAttemptID: first.AttemptID, Layout: replacement},
		{PreviousAttemptID: first.AttemptID, Layout: newCurrentLayout(tx, 1, 4)},
	})
	require.Equal(
		t,
		[]protocol.Attempt{first.Attempt},
		applyStorageCommand(t, tx, AbortAttempts{first.Attempt, replacement.Attempt}).Aborted,
	)
	require.EqualValues(t, 1, layoutlog.GetTotals(tx).FileCount)
}

func TestNodesLeaveOnlyAfterEveryFileHasMigrated(t *testing.T) {
	tx := newStorageTransaction()
	require.NoError(
		t,
		errors.Join(tx.commitLayout(newCurrentLayout(tx, 1, 1)), tx.commitLayout(newCurrentLayout(tx, 2, 1))),
	)
	migrateFile := func(file, attempt byte) {
		applyStorageCommand(
			t,
			tx,
			ReplaceLayouts{
				{PreviousAttemptID: protocol.AttemptID{file, attempt - 1}, Layout: newCurrentLayout(tx, file, attempt)},
			},
		)
	}
	delayed := newCurrentLayout(tx, 3, 1)
	for range 2 {
		applyStorageCommand(t, tx, ChangeStorageNodes{Add: listStorageNodes("d")})
		require.EqualValues(t, 2, GetDirectory(tx).StorageEpoch)
	}
	require.Equal(t, protocol.CodeOutdatedLayout, protocol.GetCode(tx.commitLayout(delayed)))
	migrateFile(1, 2)

	// Node d now holds a shard, so it must stay until the second migration ends.
	applyStorageCommand(t, tx, ChangeStorageNodes{Remove: []string{"a", "d"}})
	migrateFile(2, 2)
	require.NoError(t, Authorize(tx, protocol.Peer{Name: "d", Role: protocol.RoleStorage}))
	require.Equal(t, listStorageNodes("a", "b", "c", "d"), GetDirectory(tx).StorageNodes)
	migrateFile(1, 3)
	require.Error(t, Authorize(tx, protocol.Peer{Name: "d", Role: protocol.RoleStorage}))
	require.Equal(t, listStorageNodes("b", "c"), GetDirectory(tx).StorageNodes)

	applyStorageCommand(t, tx, ChangeStorageNodes{Add: []protocol.Node{{Name: "b", Address: "moved:1"}}})
	require.Equal(t, "moved:1", GetDirectory(tx).StorageNodes[0].Address)
	require.Empty(t, GetDirectory(tx).NextStorageNodes)
	require.NoError(t, Authorize(tx, protocol.Peer{Name: "b", Role: protocol.RoleStorage}))
}

func TestInvalidStorageChangesAreRefused(t *testing.T) {
	tx := newStorageTransaction()
	expected := GetDirectory(tx)
	for _, change := range []ChangeStorageNodes{
		{Remove: []string{"a", "b", "c"}},
		{Add: listStorageNodes("operator")},
		{Add: listStorageNodes("../d")},
		{Add: listStorageNodes("d"), Remove: []string{"d"}},
		{Add: []protocol.Node{{Name: "d", Address: "a:1"}}},
		{Add: []protocol.Node{{Name: "d", Address: "no-port"}}},
	} {
		_, err := change.apply(tx)
		require.Error(t, err, "%+v", change)
		require.Equal(t, expected, GetDirectory(tx))
	}
}

func TestRecordsOfAbortedAttemptsExpireAndNoneIsCommitted(t *testing.T) {
	const dayCount, dayMs = 100, int64(24 * time.Hour / time.Millisecond)
	for version, expectedCount := range map[protocol.ClusterVersion]int{
		protocol.ClusterVersion4: dayCount, protocol.ClusterVersion5: 8,
	} {
		tx := newStorageTransaction()
		tx.setClusterVersion(version)
		newLayout := func(file byte) protocol.Layout {
			layout := newCurrentLayout(tx, file, 0)
			layout.AttemptID = protocol.NewAttemptID(tx.timeMs)
			return layout
		}
		tx.timeMs = 20_000 * dayMs
		committed := newLayout(1)
		require.NoError(t, tx.commitLayout(committed))
		var aborted []protocol.Layout
		for range dayCount {
			tx.timeMs += dayMs
			layout := newLayout(2)
			response := applyStorageCommand(t, tx, AbortAttempts{layout.Attempt, committed.Attempt})
			require.Equal(t, []protocol.Attempt{layout.Attempt}, response.Aborted)
			aborted = append(aborted, layout)
		}
		require.Len(t, abortedAttempts.listKeys(tx), expectedCount)
		for _, layout := range aborted {
			require.Equal(t, protocol.CodeOutdatedLayout, protocol.GetCode(tx.commitLayout(layout)))
		}
		require.NoError(t, tx.commitLayout(committed), "a move keeps its attempt")

		// Neither a random ID nor the leader's clock alone raises the minimum.
		fresh := newLayout(3)
		applyStorageCommand(t, tx, AbortAttempts{{AttemptID: protocol.AttemptID{0xf0}}})
		tx.timeMs += 1000 * dayMs
		applyStorageCommand(t, tx, AbortAttempts{aborted[dayCount-1].Attempt})
		require.NoError(t, tx.commitLayout(fresh))
	}
}

func TestAnswersToAWriterWithASlowClockNameTheMinimumAttemptTime(t *testing.T) {
	tx := newStorageTransaction()
	tx.setClusterVersion(protocol.ClusterVersion5)
	tx.timeMs = 1000 * abortRetention.Milliseconds()
	minTimeMs := tx.timeMs - abortRetention.Milliseconds()
	previous, layout := newCurrentLayout(tx, 1, 1), newCurrentLayout(tx, 1, 2)
	require.NoError(t, tx.commitLayout(previous))
	aborted := applyStorageCommand(t, tx, AbortAttempts{{AttemptID: protocol.NewAttemptID(tx.timeMs)}})
	require.Equal(t, minTimeMs, aborted.MinAttemptTimeMs)

	layout.AttemptID = protocol.NewAttemptID(minTimeMs - 1)
	response := applyStorageCommand(t, tx, ReplaceLayouts{{PreviousAttemptID: previous.AttemptID, Layout: layout}})
	require.Equal(t, 1, response.RefusedCount)
	require.ErrorContains(t, response.Refusal, layout.FileDigest.String())
	require.Equal(t, minTimeMs, response.MinAttemptTimeMs)

	layout.AttemptID = protocol.NewAttemptID(minTimeMs)
	require.Zero(t, applyStorageCommand(t, tx, ReplaceLayouts{{PreviousAttemptID: previous.AttemptID, Layout: layout}}))
	require.True(t, isCommitted(tx, layout.Attempt))
}

func TestResumeAcceptsASkippedLayoutWithARemovedNode(t *testing.T) {
	tx := newStorageTransaction()
	tx.setClusterVersion(protocol.ClusterVersion4)
	layout := newCurrentLayout(tx, 1, 1)
	require.NoError(t, tx.commitLayout(layout))
	applyStorageCommand(t, tx, ChangeStorageNodes{Remove: []string{"a"}})
	applyStorageCommand(t, tx, SkipLostFiles{layout.Attempt})
	applyStorageCommand(t, tx, FinishRemoval{StorageEpoch: GetDirectory(tx).StorageEpoch})
	isRestoring.set(tx, true)

	applyStorageCommand(t, tx, Resume{})
	require.False(t, IsRestoring(tx))
	require.Equal(t, listStorageNodes("b", "c"), GetDirectory(tx).StorageNodes)
}

func TestAbandonedFileIsMarkedUntilItIsRewritten(t *testing.T) {
	tx := newStorageTransaction()
	tx.setClusterVersion(protocol.ClusterVersion4)
	layout := newCurrentLayout(tx, 1, 1)
	require.NoError(t, tx.commitLayout(layout))
	countAbandoned := func() int { return len(slices.Collect(layoutlog.ScanAbandoned(tx, 0))) }
	applyStorageCommand(t, tx, ChangeStorageNodes{Remove: []string{"a"}})
	applyStorageCommand(t, tx, SkipLostFiles{layout.Attempt})
	require.Zero(t, countAbandoned(), "cluster version 4 has no mark")

	tx.setClusterVersion(protocol.ClusterVersion5)
	applyStorageCommand(t, tx, AbandonFiles{newCurrentLayout(tx, 1, 2).Attempt})
	require.Zero(t, countAbandoned(), "another attempt of the file")
	for range 2 {
		applyStorageCommand(t, tx, AbandonFiles{layout.Attempt})
		require.Equal(t, 1, countAbandoned())
		require.EqualValues(t, 3, layoutlog.GetTotals(tx).Revision)
	}
	applyStorageCommand(
		t,
		tx,
		ReplaceLayouts{{PreviousAttemptID: layout.AttemptID, Layout: newCurrentLayout(tx, 1, 2)}},
	)
	require.Zero(t, countAbandoned())
}

// newCurrentStripe packs the files that newCurrentLayout gives the same numbers.
func newCurrentStripe(tx *transaction, stripe, attempt byte, files ...byte) protocol.Layout {
	layout := newCurrentLayout(tx, stripe, attempt)
	for _, file := range files {
		layout.Options.PackedFiles = append(layout.Options.PackedFiles,
			protocol.PackedFile{FileDigest: digest.Digest{file}, FileSize: 100, CompressedSize: 60})
	}
	layout.FileSize, layout.Options.CompressedSize = int64(100*len(files)), int64(60*len(files))
	return layout
}

func TestDelayedBatchIsRegisteredOnlyWhileItsStripeIsUnchanged(t *testing.T) {
	for name, change := range map[string]func(*transaction, protocol.Layout){
		"re-encoded": func(tx *transaction, stripe protocol.Layout) {
			replacement := newCurrentStripe(tx, 9, 2, 1, 2, 3)
			applyStorageCommand(t, tx, ReplaceLayouts{{PreviousAttemptID: stripe.AttemptID, Layout: replacement}})
		},
		"abandoned": func(tx *transaction, stripe protocol.Layout) {
			applyStorageCommand(t, tx, AbandonFiles{stripe.Attempt})
		},
		"migrating": func(tx *transaction, _ protocol.Layout) {
			applyStorageCommand(t, tx, ChangeStorageNodes{Add: listStorageNodes("d")})
		},
		"replaced by a restore": func(tx *transaction, stripe protocol.Layout) {
			for _, file := range []byte{1, 2} {
				applyStorageCommand(t, tx, ReplaceLayouts{
					{Layout: newCurrentLayout(tx, file, 1), Stripes: []digest.Digest{stripe.FileDigest}},
				})
			}
		},
	} {
		tx := newStorageTransaction()
		tx.setClusterVersion(protocol.ClusterVersion5)
		stripe := newCurrentStripe(tx, 9, 1, 1, 2, 3)
		require.NoError(t, errors.Join(tx.commitBatchLayout(stripe, 1), tx.commitBatchLayout(stripe, 0)))
		require.EqualValues(t, 1, layoutlog.GetTotals(tx).Revision)
		require.Empty(t, applyStorageCommand(t, tx, AbortAttempts{stripe.Attempt}).Aborted)
		change(tx, stripe)
		require.Equal(t, protocol.CodeOutdatedLayout, protocol.GetCode(tx.commitBatchLayout(stripe, 2)), name)
	}
}

func TestAbortedOrInconsistentStripeIsRefused(t *testing.T) {
	tx := newStorageTransaction()
	aborted := newCurrentStripe(tx, 9, 1, 1, 2)
	applyStorageCommand(t, tx, AbortAttempts{aborted.Attempt})
	require.Equal(t, protocol.CodeOutdatedLayout, protocol.GetCode(tx.commitBatchLayout(aborted, 0)))

	stripe := newCurrentStripe(tx, 8, 1, 1, 2)
	overlong := stripe
	overlong.Options.CompressedSize--
	require.Equal(t, protocol.CodeInvalid, protocol.GetCode(tx.commitBatchLayout(overlong, 0)))
	require.NoError(t, tx.commitBatchLayout(stripe, 0))
	for _, other := range []protocol.Layout{newCurrentLayout(tx, 8, 2), newCurrentStripe(tx, 8, 2, 2, 1)} {
		applyStorageCommand(t, tx, ReplaceLayouts{{PreviousAttemptID: stripe.AttemptID, Layout: other}})
		require.True(t, isCommitted(tx, stripe.Attempt))
	}
}

func TestStripeLeavesTheLogWithItsLastRegisteredFile(t *testing.T) {
	tx := newStorageTransaction()
	stripe := newCurrentStripe(tx, 9, 1, 1, 2, 3)
	require.NoError(t, errors.Join(tx.commitBatchLayout(stripe, 0), tx.commitBatchLayout(stripe, 2)))
	var replacedAttempts []protocol.Attempt
	mirror := kv.NewMemory()
	updateMirror := func() {
		for layout := range layoutlog.ScanLayouts(tx, layoutlog.GetTotals(mirror).Revision) {
			layoutlog.MirrorLayout(mirror, layout, func(replaced protocol.Attempt) {
				replacedAttempts = append(replacedAttempts, replaced)
			})
		}
		require.Equal(t, layoutlog.GetTotals(tx), layoutlog.GetTotals(mirror))
	}
	unpackFile := func(file byte) {
		applyStorageCommand(t, tx, ReplaceLayouts{
			{Layout: newCurrentLayout(tx, file, 1), Stripes: []digest.Digest{stripe.FileDigest}},
		})
	}
	unpackFile(1)
	unpackFile(4)
	updateMirror()
	require.Empty(t, applyStorageCommand(t, tx, AbortAttempts{stripe.Attempt}).Aborted)
	for file, expectedCount := range map[byte]int{1: 2, 3: 1, 4: 0, 9: 0} {
		require.Len(t, layoutlog.ListLocations(mirror, digest.Digest{file}), expectedCount)
	}

	// The mirror never sees the layout that replaced the stripe.
	unpackFile(3)
	applyStorageCommand(t, tx, ReplaceLayouts{
		{PreviousAttemptID: protocol.AttemptID{3, 1}, Layout: newCurrentLayout(tx, 3, 2)},
	})
	updateMirror()
	require.Equal(t, []protocol.Attempt{stripe.Attempt}, replacedAttempts)
	require.Equal(t, replacedAttempts, applyStorageCommand(t, tx, AbortAttempts{stripe.Attempt}).Aborted)
	require.EqualValues(t, 2, layoutlog.GetTotals(tx).FileCount)
	require.Empty(t, unregisteredFiles.listKeys(tx))
	for file, expectedCount := range map[byte]int{1: 1, 2: 0, 3: 1, 9: 0} {
		require.Len(t, layoutlog.ListLocations(mirror, digest.Digest{file}), expectedCount)
	}
}
