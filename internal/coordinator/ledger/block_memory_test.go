package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// membershipWorkload draws the commands on which rosters, thresholds, views and the list of members depend. Any of
// them may be refused.
type membershipWorkload struct {
	*viewLedger
	random               *rand.Rand
	siteCount, drawCount int
}

func newMembershipWorkload(t *testing.T, seed uint64, version protocol.ClusterVersion) *membershipWorkload {
	return &membershipWorkload{
		viewLedger: newViewLedger(t, version, 11),
		random:     rand.New(rand.NewPCG(seed, 0)),
		siteCount:  20,
	}
}

func (w *membershipWorkload) drawCommands() [][]byte {
	w.drawCount++
	w.TimeMs += ledger.RecalibrationInterval.Milliseconds()
	site, id := ledgertest.GetSiteName(w.random.IntN(w.siteCount)), fmt.Sprint("id-", w.drawCount)
	token := ledgertest.MakeDigest(id)
	encode := func(commands ...[]byte) [][]byte { return commands }
	switch percentile := w.random.IntN(100); {
	case percentile < 3:
		peer := ledgertest.GetSitePeer(ledgertest.GetSiteName(w.siteCount))
		w.siteCount++
		newCharge := func(kind protocol.ArtifactKind) []byte {
			charge := ledgertest.NewCharge(peer.Name, ledgertest.TableName, kind)
			return ledger.EncodeCommand(peer, w.TimeMs, ledger.ChargeArtifact(charge))
		}
		return encode(
			encodeByOperator(w, ledger.Invite{Peer: peer, TokenDigest: token, Cap: ledgertest.SiteCap}),
			w.encodeJoin(peer.Name, id), newCharge(protocol.ArtifactGenerator), newCharge(protocol.ArtifactReference))
	case percentile < 5:
		invite := ledger.Invite{Peer: ledgertest.GetSitePeer(site), TokenDigest: token, IsRenewal: true}
		return encode(encodeByOperator(w, invite), w.encodeJoin(site, id))
	case percentile < 6:
		replacement := ledger.ReplaceKey{Peer: ledgertest.GetSitePeer(site), TokenDigest: token}
		return encode(encodeByOperator(w, replacement), w.encodeJoin(site, id))
	case percentile < 10:
		isSuspended := w.random.IntN(2) == 0
		return encode(encodeByOperator(w, ledger.SetSuspension{
			Name: ledgertest.GetSiteName(w.random.IntN(2)), IsSuspended: isSuspended, IgnoresCalibrations: isSuspended,
			Reason: "test",
		}))
	case percentile < 12:
		request := ledger.SetTableMembership{Table: ledgertest.TableName, IsOpen: w.random.IntN(2) == 0}
		for index := 2; index < w.siteCount && !request.IsOpen; index++ {
			request.Members, request.ColluderCount = append(request.Members, ledgertest.GetSiteName(index)), 3
		}
		return encode(encodeByOperator(w, request))
	case percentile < 17:
		return encode(encodeByOperator(w, ledger.Recall{RequestID: id, Site: site, Reason: "test"}))
	case percentile < 27:
		return encode(ledger.EncodeCommand(ledgertest.StorageNode, w.TimeMs, w.planModel(w.listUnrecalledBatches())))
	}
	return encode(ledger.EncodeCommand(ledgertest.Coordinator, w.TimeMs, w.drawBlock(id)))
}

func encodeByOperator[Value any](w *membershipWorkload, command ledger.Command[Value]) []byte {
	return ledger.EncodeCommand(ledgertest.Operator, w.TimeMs, command)
}

func (w *membershipWorkload) encodeJoin(site, id string) []byte {
	return ledger.EncodeCommand(ledgertest.Anonymous, w.TimeMs, ledger.Join{
		Name: site, TokenDigest: ledgertest.MakeDigest(id), KeyDigest: ledgertest.MakeDigest("key", id),
		SigningKey: ledgertest.GetPublicKey(site),
	})
}

func (w *membershipWorkload) listUnrecalledBatches() (indexes []int64) {
	recalls, err := poollog.GetEntries(w, poollog.ListRecallIndexes(w))
	require.NoError(w.t, err)
	recallSet := protocol.NewRecallSet(recalls)
	for index := range poollog.GetVersion(w) {
		entry, err := poollog.GetEntry(w, index)
		require.NoError(w.t, err)
		// Sites 0 and 1 are often suspended.
		if entry.Kind == protocol.EntryBatch && !recallSet.Covers(entry) && entry.Site > ledgertest.GetSiteName(1) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// drawBlock registers a batch, and adds some scores to each pending one.
func (w *membershipWorkload) drawBlock(releaseID string) ledger.Block {
	site := ledgertest.GetSiteName(w.random.IntN(w.siteCount))
	manifest := ledgertest.NewManifest(site, ledgertest.TableName, releaseID)
	manifest.IsCalibration = w.random.IntN(2) == 0
	registration := w.NewRegisterCommand(manifest)
	statistics := passing
	if manifest.IsCalibration {
		registration.Inspection[0] = 3 * w.random.Float64()
		registration.Effects = []check.Effect{
			{Association: check.Association{Column: w.random.IntN(2)}, Strength: 1 + w.random.IntN(9)},
		}
	}
	block := ledger.Block{{Registration: &registration}}
	for _, state := range ledger.ListPanels(w) {
		if state.Manifest.IsCalibration {
			statistics = check.Statistics{3 * w.random.Float64(), float64(w.random.IntN(3))}
		}
		count := min(len(state.Scores)+3+w.random.IntN(8), state.GetRules().ValidatorCount)
		scores := ledger.RecordScores{Sequence: state.Sequence, InvitedCount: count}
		for _, validator := range state.ListValidators(count) {
			scores.Scores = append(scores.Scores, w.NewScore(&state, validator, statistics))
		}
		block = append(block, ledger.BlockEntry{Scores: &scores, ContentDigest: &state.Manifest.ContentDigest})
		statistics = passing
	}
	for index := range block {
		block[index].Node, block[index].VerifiedRevision = ledgertest.StorageNode.Name, ledger.GetRevision(w)
	}
	return block
}

func TestBlockMemoryChangesNoOutcome(t *testing.T) {
	t.Parallel()
	var exemptionCount, coverageWithdrawalCount int
	for seed := range uint64(8) {
		w := newMembershipWorkload(t, seed, protocol.ClusterVersion5+protocol.ClusterVersion(seed%2))
		actual := w.ReadWriter.(*kv.Memory).Clone()
		prefetcher := newPrefetcher(actual, nil)
		for range 300 {
			for _, command := range w.drawCommands() {
				require.Equal(t, ledger.Apply(w, command), prefetcher.Apply(actual, command), "seed %d", seed)
				require.Equal(t, ledger.GetStateHash(w), ledger.GetStateHash(actual), "seed %d", seed)
			}
		}
		for _, event := range ledger.ListEvents(w, 0, 0) {
			if event.Policy != nil {
				exemptionCount += len(event.Policy.Exemptions)
			} else if event.Entry != nil && strings.HasPrefix(event.Entry.Reason, "its model covers") {
				coverageWithdrawalCount++
			}
		}
	}
	require.NotZero(t, exemptionCount)
	require.NotZero(t, coverageWithdrawalCount)
}

func TestLoadDirectoryEqualsGetDirectoryAfterAnyEarlierState(t *testing.T) {
	t.Parallel()
	// The histories share no change after the first, as after an epoch change.
	var earlier []*ledger.IndexedDirectory
	for seed := range uint64(3) {
		w := newMembershipWorkload(t, seed, protocol.ClusterVersion5+protocol.ClusterVersion(seed%2))
		earlier = append(earlier, ledger.LoadDirectory(w, nil))
		for step := range 300 {
			commands := w.drawCommands()
			switch step {
			case 50:
				commands = append(commands, ledger.EncodeCommand(
					ledgertest.Coordinator,
					w.TimeMs,
					ledger.RaiseClusterVersion{
						Version:      protocol.ClusterVersion6,
						Coordinators: []string{"coordinator-1"},
					},
				))
			case 200:
				ledger.SetCoordinators(w, []protocol.Node{{Name: "coordinator-2"}}, protocol.Attribution{})
			}
			for _, command := range commands {
				ledger.Apply(w, command)
				expected := ledger.GetDirectory(w)
				require.Equal(t, expected, ledger.LoadDirectory(w, earlier[w.random.IntN(len(earlier))]).Directory)
				earlier = append(earlier, ledger.LoadDirectory(w, earlier[len(earlier)-1]))
				require.Equal(t, expected, earlier[len(earlier)-1].Directory)
			}
		}
	}
}

func TestLoadDirectoryReadsOnlyChangedMembers(t *testing.T) {
	countReads := func(siteCount int) int {
		l := ledgertest.NewLedger(siteCount, false)
		previous := ledger.LoadDirectory(l, nil)
		l.JoinSite("late")
		store := &countingStore{ReadWriter: l}
		require.Equal(t, "late", ledger.LoadDirectory(store, previous).GetMember("late").Name)
		return store.readCount
	}
	require.Equal(t, countReads(10), countReads(100))
}

func TestLeadersMarkOutlastsAChangeOfThresholdsFromClusterVersion6(t *testing.T) {
	for version, expected := range map[protocol.ClusterVersion]protocol.Code{
		protocol.ClusterVersion5: protocol.CodeForbidden, protocol.ClusterVersion6: "",
	} {
		l := ledgertest.NewLedgerAtVersion(version, 7, false)
		keys := loadSigningKeys(l)
		l.CalibrateTable()
		require.Greater(t, ledger.GetRevision(l), keys.Revision)
		// No leader marks an unsigned entry. It shows whether the replica relies on the mark.
		entry := ledger.BlockEntry{
			Node: ledgertest.StorageNode.Name, Registration: new(l.NewRegisterCommand(newManifest("unsigned"))),
			VerifiedRevision: keys.Revision,
		}
		require.Equal(t, []protocol.Code{expected}, applyPrefetched(l, keys, ledger.Block{entry}))
	}
}
