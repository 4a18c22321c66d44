package audit_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

// runMembershipWorkload changes the members now and then. The workload's two colluders stay among them.
func runMembershipWorkload(t *testing.T, seed uint64, commandCount int) kv.Reader {
	workload := ledgertest.NewSignedWorkload(seed, 12)
	store := kv.NewMemory()
	workload.Initialize(store)
	random := rand.New(rand.NewPCG(seed, 2))
	for index := range commandCount {
		workload.Apply(store, workload.NextCommand(store))
		if index%20 != 0 {
			continue
		}
		change := ledger.SetTableMembership{Table: ledgertest.TableName, IsOpen: random.IntN(5) == 0}
		for siteIndex := range 12 {
			if !change.IsOpen && (siteIndex < 8 || random.IntN(2) == 0) {
				change.Members = append(change.Members, ledgertest.GetSiteName(siteIndex))
			}
		}
		require.NoError(t, ledger.Apply(store, ledger.EncodeCommand(ledgertest.Operator, 1, change)).Err)
	}
	require.NoError(t, workload.CheckInvariants(store))
	return store
}

func TestAuditFollowsChangesOfMembers(t *testing.T) {
	key := newPoolKey(t)
	removalCount := 0
	for seed := range uint64(3) {
		store := runMembershipWorkload(t, seed, 400)
		export := bytes.NewReader(key.signExport(t, store, listEvents(store)))
		report, err := audit.Verify(export, key.verifier, func(release *audit.Release) {
			if release.Verdict.Reason == "the publisher was removed from the table" {
				removalCount++
			}
		})
		require.NoError(t, err)
		directory := ledger.GetDirectory(store)
		require.Equal(t, directory.GetMembership(&directory.Tables[0]), report.Tables[0].TableMembership)
	}
	require.Positive(t, removalCount)
}

func TestSignedViolationOfMembersIsCaught(t *testing.T) {
	key := newPoolKey(t)
	store := runMembershipWorkload(t, 1, 100)
	for expected, edit := range map[string]func(*protocol.MemberSetChange){
		"expected at least 1":   func(change *protocol.MemberSetChange) { change.ColluderCount = 0 },
		"tolerates 2 colluders": func(change *protocol.MemberSetChange) { change.ColluderCount = 3 },
		"not sorted":            func(change *protocol.MemberSetChange) { slices.Reverse(change.Members) },
		"has not joined":        func(change *protocol.MemberSetChange) { change.Members[0] = "unknown" },
		"no member":             func(change *protocol.MemberSetChange) { change.Members = change.Members[:2] },
		"validator set":         func(change *protocol.MemberSetChange) { change.Members = change.Members[1:] },
	} {
		events := listEvents(store)
		for _, event := range events {
			if event.MemberSet != nil && !event.MemberSet.IsOpen() {
				event.MemberSet.Members = event.MemberSet.Members[:min(10, len(event.MemberSet.Members))]
				edit(event.MemberSet)
			}
		}
		require.ErrorContains(t, key.verifyExport(key.signExport(t, store, events)), expected)
	}
}
