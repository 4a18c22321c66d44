package audit_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/trailhead"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/pki"
)

func runWorkload(seed uint64, commandCount int) kv.Reader {
	workload := ledgertest.NewSignedWorkload(seed, 12)
	store := kv.NewMemory()
	workload.Initialize(store)
	for range commandCount {
		workload.Apply(store, workload.NextCommand(store))
	}
	return store
}

var getSmallHistory = sync.OnceValue(func() kv.Reader { return runWorkload(1, 60) })

type poolKey struct {
	signer   note.Signer
	verifier *pki.PoolVerifier
}

func newPoolKey(t testing.TB) (key poolKey) {
	private, public, err := note.GenerateKey(rand.Reader, "pool")
	require.NoError(t, err)
	key.signer, err = note.NewSigner(private)
	require.NoError(t, err)
	key.verifier, err = pki.NewPoolVerifier(public)
	require.NoError(t, err)
	return key
}

func listEvents(store kv.Reader) []protocol.Event { return ledger.ListEvents(store, 0, math.MaxInt) }

// signExport signs whatever events it is given, as a faulty exchange would.
func (k poolKey) signExport(t testing.TB, store kv.Reader, events []protocol.Event) []byte {
	var export bytes.Buffer
	_, err := k.signTrail(t, store, events).WriteExport(&export)
	require.NoError(t, err)
	return export.Bytes()
}

func (k poolKey) signTrail(t testing.TB, store kv.Reader, events []protocol.Event) audit.Trail {
	tree, err := poollog.GetTree(store, poollog.GetVersion(store))
	require.NoError(t, err)
	head := audit.Head{EventCount: uint64(len(events)), Version: tree.N, RootHash: tree.Hash}
	for _, event := range events {
		head.TrailHash = protocol.ExtendTrailHash(head.TrailHash, codec.Marshal(event))
	}
	signed, err := trailhead.Sign(head, k.signer)
	require.NoError(t, err)
	listPage := func(selection protocol.EventRange) ([]protocol.Event, error) {
		return events[selection.Start:min(selection.End, selection.Start+7)], nil
	}
	return audit.Trail{
		SignedHead:   protocol.SignedTrailHead{Note: signed},
		PoolVerifier: k.verifier,
		ListEvents:   listPage,
	}
}

func (k poolKey) verifyExport(export []byte) error {
	_, err := audit.Verify(bytes.NewReader(export), k.verifier, nil)
	return err
}

func TestReportAgreesWithTheLedger(t *testing.T) {
	key := newPoolKey(t)
	for seed, commandCount := range []int{0, 400, 400, 400, 400} {
		store := runWorkload(uint64(seed), commandCount)
		var visitCount uint64
		report, err := audit.Verify(
			bytes.NewReader(key.signExport(t, store, listEvents(store))),
			key.verifier,
			func(release *audit.Release) {
				visitCount++
				require.Equal(t, ledger.GetRelease(store, release.Sequence).State, release.Verdict.State)
			},
		)
		require.NoError(t, err)
		require.Equal(t, ledger.GetLastSequence(store), visitCount)
		require.Equal(t, ledger.GetTrailHead(store).Hash, report.TrailHash)
		for index, expected := range ledger.GetStatus(store).Sites {
			site := report.Sites[index]
			require.Equal(
				t,
				[]any{expected.Balance, expected.ReleaseCounts, expected.VotingRecord},
				[]any{site.Balance, site.ReleaseCounts, site.VotingRecord},
			)
			isColluder := index < 2
			require.Equal(t, isColluder && commandCount > 0, site.DissentingFailCount+site.DissentingPassCount > 0)
		}
	}
}

func TestEditedExportIsCaught(t *testing.T) {
	key := newPoolKey(t)
	store := getSmallHistory()
	export := key.signExport(t, store, listEvents(store))
	require.NoError(t, key.verifyExport(export))
	lines := slices.Collect(bytes.Lines(export))
	for expected, edited := range map[string][]byte{
		"not a header":          nil,
		"not signed":            newPoolKey(t).signExport(t, store, listEvents(store)),
		"truncated or extended": bytes.Join(lines[:len(lines)-1], nil),
		"truncated or damaged":  export[:len(export)-10],
		"removed":               bytes.Join(slices.Concat(lines[:3], lines[4:]), nil),
		"trail hash":            bytes.Replace(export, []byte("invited site-000"), []byte("invited site-999"), 1),
		"reformatted":           bytes.Replace(export, []byte(`"charge":`), []byte(`"refund":true,"charge":`), 1),
	} {
		require.ErrorContains(t, key.verifyExport(edited), expected)
	}
	for offset := len(lines[0]); offset < len(export); offset += len(export) / 100 {
		edited := bytes.Clone(export)
		edited[offset] ^= 1
		require.Error(t, key.verifyExport(edited), "offset %d", offset)
	}
}

func TestSignedViolationIsCaught(t *testing.T) {
	type event = *protocol.Event
	hasCharge := func(e event) bool { return e.Charge != nil }
	hasPolicy := func(e event) bool { return e.Policy != nil }
	hasSubmission := func(e event) bool { return e.Submission != nil && !e.Submission.Manifest.IsCalibration }
	isAcceptance := func(e event) bool { return e.Verdict != nil && e.Verdict.State == protocol.StateAccepted }
	key := newPoolKey(t)
	store := getSmallHistory()
	for _, row := range []struct {
		expected string
		matches  func(event) bool
		edit     func(event)
	}{
		{"exceeds its cap", hasCharge, func(e event) { e.Charge.Cost = ledgertest.SiteCap }},
		{"was not charged", hasCharge, func(e event) { e.Charge = nil }},
		{"validator set", hasPolicy, func(e event) { e.Policy.Validators = e.Policy.Validators[1:] }},
		{"colluders", hasPolicy, func(e event) { e.Policy.ColluderCount-- }},
		{"thresholds", hasPolicy, func(e event) { e.Policy.ReferenceThresholds[0]++ }},
		{"not invited", hasSubmission, func(e event) { e.Submission.Seed[0]++ }},
		{"signature", hasSubmission, func(e event) { e.Submission.Manifest.RowCount++ }},
		{`make it "rejected"`, hasSubmission, func(e event) { e.Submission.Inspection[0] = 100 }},
		{"registered twice", hasSubmission, func(e event) {
			e.Submission.Manifest.ReleaseID = "same"
			e.Submission.Signature = protocol.Sign(ledgertest.GetSigningKey(e.Submission.Manifest.Site), e.Submission.Manifest).Signature
		}},
		{"with root", hasSubmission, func(e event) { e.Submission.FileDigest[0]++ }},
		{"signature", isAcceptance, func(e event) { e.Scores.Scores[0].Statistics[1] /= 2 }},
		{`make it "pending"`, isAcceptance, func(e event) { e.Scores.Scores = e.Scores.Scores[:1] }},
		{`make it "accepted"`, isAcceptance, func(e event) { e.Verdict.State = protocol.StateRejected }},
		{"without scores", isAcceptance, func(e event) { e.Scores = nil }},
		{"without a verdict", hasCharge, func(e event) { e.Entry = &protocol.Entry{Kind: protocol.EntryBatch} }},
	} {
		events := listEvents(store)
		for index := range events {
			if row.matches(&events[index]) {
				row.edit(&events[index])
			}
		}
		require.ErrorContains(t, key.verifyExport(key.signExport(t, store, events)), row.expected)
	}
}

// FuzzVerify replaces one line of an export, which must fail without a panic.
func FuzzVerify(f *testing.F) {
	key := newPoolKey(f)
	store := getSmallHistory()
	lines := bytes.Split(bytes.TrimSpace(key.signExport(f, store, listEvents(store))), []byte("\n"))
	for index := 2; index < len(lines); index += 7 {
		f.Add(index, lines[index])
	}
	f.Fuzz(func(t *testing.T, index int, line []byte) {
		if index < 1 || index >= len(lines) || bytes.ContainsAny(line, "\r\n") {
			return
		}
		edited := slices.Clone(lines)
		edited[index] = line
		export := append(bytes.Join(edited, []byte("\n")), '\n')
		require.Equal(t, bytes.Equal(line, lines[index]), key.verifyExport(export) == nil)
	})
}

func TestSuspendedSiteRaisesNoThreshold(t *testing.T) {
	l := ledgertest.NewLedger(8, true)
	key := newPoolKey(t)
	for siteIndex, value := range []float64{2, 3, check.MaxStatistic} {
		manifest := ledgertest.NewManifest(ledgertest.GetSiteName(siteIndex), ledgertest.TableName, "calibration")
		manifest.IsCalibration = true
		command := l.NewRegisterCommand(manifest)
		command.Inspection = check.Statistics{value, 0}
		l.DecideRelease(ledgertest.MustExecute(l, ledgertest.StorageNode, command).Sequence, command.Inspection)
	}
	// The first suspension is as release 1 recorded it.
	for index, step := range []struct {
		isSuspended, ignoresCalibrations bool
		expectedThreshold                float64
	}{{true, false, 6}, {false, false, 6}, {true, true, 4}, {false, false, 6}} {
		ledgertest.MustExecute(l, ledgertest.Operator, ledger.SetSuspension{
			Name: ledgertest.GetSiteName(
				2,
			),
			IsSuspended:         step.isSuspended,
			IgnoresCalibrations: step.ignoresCalibrations,
			Reason:              "review",
		})
		table := ledger.GetDirectory(l).Tables[0]
		require.Equal(t, step.expectedThreshold, table.ReferenceThresholds[0])
		require.Equal(t, step.expectedThreshold, table.InspectionThresholds[0])
		manifest := ledgertest.NewManifest(
			ledgertest.GetSiteName(0),
			ledgertest.TableName,
			fmt.Sprint("release-", index),
		)
		ledgertest.MustExecute(l, ledgertest.StorageNode, l.NewRegisterCommand(manifest))
		require.NoError(t, key.verifyExport(key.signExport(t, l, listEvents(l))))
	}
}
