package panels_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/admin/audit"
	"cirrus.example/cirrus/internal/admin/simulator"
	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/panels"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 10 * time.Millisecond
)

// exchange has a calibrated table and two panel nodes, to which no validator is connected.
type exchange struct {
	*coordinatortest.Exchange
	t         *testing.T
	nodes     []*coordinatortest.PanelNode
	directory *protocol.Directory
}

func startPanelNodes(t *testing.T, coordinatorCount, siteCount int) *exchange {
	t.Parallel()
	config := coordinatortest.Config{CoordinatorCount: coordinatorCount, StorageCount: 2}
	e := coordinatortest.StartExchange(t, config, simulator.LabSchema(), siteCount)
	e.StopValidators()
	return &exchange{e, t, []*coordinatortest.PanelNode{e.StartPanelNode(0), e.StartPanelNode(1)}, e.GetDirectory()}
}

func (e *exchange) connectSites(
	sites []*coordinatortest.Site,
	vote coordinatortest.Vote,
	nodes ...*coordinatortest.PanelNode,
) (stop func()) {
	var addresses []string
	for _, node := range nodes {
		addresses = append(addresses, node.Address)
	}
	return e.ConnectValidators(sites, vote, func() []string { return addresses })
}

func (e *exchange) tryRegistration(nodeIndex int, releaseID string, summary []byte) (protocol.Release, error) {
	publisher := e.Sites[0]
	manifest := protocol.Sign(publisher.SigningKey, ledgertest.NewManifest(publisher.Name, publisher.Table, releaseID))
	registration := ledgertest.NewRegistration(e.directory, manifest)
	release, _, err := e.nodes[nodeIndex].RegisterRelease(e.t.Context(), registration, summary)
	return release, err
}

// registerRelease publishes for the first site, and returns the validators in the release's order.
func (e *exchange) registerRelease(
	nodeIndex int,
	releaseID string,
	summary []byte,
) (validators []*coordinatortest.Site) {
	_, err := e.tryRegistration(nodeIndex, releaseID, summary)
	require.NoError(e.t, err)
	for _, name := range e.auditRelease(releaseID).ListValidators(len(e.Sites)) {
		index := slices.IndexFunc(e.Sites, func(site *coordinatortest.Site) bool { return site.Name == name })
		validators = append(validators, e.Sites[index])
	}
	return validators
}

// auditRelease verifies the whole trail, and returns one release of it.
func (e *exchange) auditRelease(releaseID string) (found *audit.Release) {
	var export bytes.Buffer
	_, err := audit.Export(e.t.Context(), e.Auditor, &export)
	require.NoError(e.t, err)
	_, err = audit.Verify(&export, e.Auditor.Identity.PoolVerifier, func(release *audit.Release) {
		if release.Manifest.ReleaseID == releaseID {
			found = release
		}
	})
	require.NoError(e.t, err)
	return found
}

func (e *exchange) requireVerdict(releaseID string, expected protocol.ReleaseState) *audit.Release {
	ctx, cancel := context.WithTimeout(e.t.Context(), waitTimeout)
	defer cancel()
	release, err := e.Sites[0].WaitForVerdict(ctx, releaseID)
	require.NoError(e.t, err)
	require.Equal(e.t, expected, release.State)
	return e.auditRelease(releaseID)
}

func (e *exchange) waitForScoreCount(releaseID string, expected int) {
	require.Eventually(
		e.t,
		func() bool { return len(e.auditRelease(releaseID).Scores) == expected },
		waitTimeout,
		pollInterval,
	)
}

func failBatch(*coordinatortest.Site, protocol.Assignment) bool { return false }

func TestScoresSignTheSummaryThatTheNodeSent(t *testing.T) {
	e := startPanelNodes(t, 1, 7)
	summary := bytes.Repeat([]byte("summary"), 20_000)
	e.connectSites(e.Sites, func(_ *coordinatortest.Site, assignment protocol.Assignment) bool {
		return bytes.Equal(assignment.Summary, summary)
	}, e.nodes[0])
	e.registerRelease(0, "batch", summary)
	for _, score := range e.requireVerdict("batch", protocol.StateAccepted).Scores {
		require.Equal(t, digest.Sum(summary), score.SummaryDigest)
	}
}

func TestSlowScoreKeepsItsSummaryWhileLaterFramesArrive(t *testing.T) {
	e := startPanelNodes(t, 1, 7)
	slowSummary, isLaterDecided := bytes.Repeat([]byte("slow"), 5000), make(chan struct{})
	e.connectSites(e.Sites, func(_ *coordinatortest.Site, assignment protocol.Assignment) bool {
		if len(assignment.Summary) == len(slowSummary) {
			select {
			case <-isLaterDecided:
			case <-t.Context().Done():
			}
		}
		return true
	}, e.nodes[0])
	e.registerRelease(0, "slow", slowSummary)
	e.registerRelease(0, "later", bytes.Repeat([]byte("later"), 1000))
	e.requireVerdict("later", protocol.StateAccepted)
	close(isLaterDecided)
	for _, score := range e.requireVerdict("slow", protocol.StateAccepted).Scores {
		require.Equal(t, digest.Sum(slowSummary), score.SummaryDigest)
	}
}

func TestHedgesCoverSilentValidators(t *testing.T) {
	e := startPanelNodes(t, 1, 9)
	validators := e.registerRelease(0, "batch", nil)
	e.connectSites(validators[3:], nil, e.nodes[0])
	require.Equal(t, 8, e.requireVerdict("batch", protocol.StateAccepted).InvitedCount)
}

func TestFailingScoreAndSeedSurviveTheNodeAndTheLeader(t *testing.T) {
	e := startPanelNodes(t, 3, 8)
	validators := e.registerRelease(0, "batch", nil)
	stopFailing := e.connectSites(validators[:1], failBatch, e.nodes[0])
	e.waitForScoreCount("batch", 1)
	stopFailing()
	e.nodes[0].Stop()
	e.StopCoordinator(e.FindLeader())

	e.connectSites(validators[1:], nil, e.nodes[1])
	release := e.requireVerdict("batch", protocol.StateAccepted)
	require.Equal(t, 1, release.ComputeTally().FailCount)
	require.Equal(t, validators, e.registerRelease(1, "batch", nil))
}

func TestValidatorGivesAResumingNodeItsFirstScore(t *testing.T) {
	e := startPanelNodes(t, 1, 6)
	summary := []byte("summary")
	validators := e.registerRelease(0, "batch", summary)
	// Four passing scores decide nothing, so the node dies with them.
	var measurementCount atomic.Int64
	e.connectSites(validators[:4], func(*coordinatortest.Site, protocol.Assignment) bool {
		return measurementCount.Add(1) <= 4
	}, e.nodes...)
	require.Eventually(t, func() bool { return measurementCount.Load() >= 4 }, waitTimeout, pollInterval)
	time.Sleep(10 * pollInterval) // A measurement that its node cancels is not retained.
	e.nodes[0].Stop()
	e.connectSites(validators[4:], nil, e.nodes[1])
	e.requireVerdict("batch", protocol.StateAccepted)
	require.EqualValues(t, 4, measurementCount.Load())
}

func TestNodeThatReachesTooFewValidatorsHandsItsPanelOver(t *testing.T) {
	e := startPanelNodes(t, 1, 7)
	e.connectSites(e.Sites[:3], nil, e.nodes...)
	e.connectSites(e.Sites[3:], nil, e.nodes[1])
	e.registerRelease(0, "batch", nil)
	e.requireVerdict("batch", protocol.StateAccepted)
}

func TestHedgedRegistrationsAcrossFailoversAcceptOnce(t *testing.T) {
	e := startPanelNodes(t, 3, 7)
	e.connectSites(e.Sites, nil, e.nodes...)
	const releaseCount = 60
	var sequences sync.Map
	var uploads errgroup.Group
	for index := range 2 * releaseCount {
		uploads.Go(func() error {
			release, err := e.tryRegistration(index%2, fmt.Sprint(index/2), nil)
			if first, _ := sequences.LoadOrStore(index/2, release.Sequence); err == nil && first != release.Sequence {
				return fmt.Errorf("release %d has the sequences %d and %d", index/2, first, release.Sequence)
			}
			return err
		})
		if index%releaseCount == releaseCount/2 {
			e.RestartCoordinator(e.FindLeader())
		}
	}
	require.NoError(t, uploads.Wait())
	for index := range releaseCount {
		e.requireVerdict(fmt.Sprint(index), protocol.StateAccepted)
	}
	status := coordinatortest.Call(t, e.Auditor, protocol.GetStatus, protocol.Empty{})
	require.EqualValues(t, releaseCount, status.Tables[0].AcceptedCount)
	require.Zero(t, status.PendingCount)
}

func TestBusySiteIsRefusedOnlyAtHalfTheBacklogLimit(t *testing.T) {
	e := startPanelNodes(t, 1, 7)
	const releaseCount = 1024
	node := e.OpenClient(e.StorageNodes[0].Name)
	var uploads errgroup.Group
	uploads.SetLimit(32)
	for index := range releaseCount {
		uploads.Go(func() error {
			manifest := ledgertest.NewManifest(e.Sites[0].Name, e.Sites[0].Table, fmt.Sprint(index))
			if _, err := rpc.CallLeader(t.Context(), node, protocol.CheckUpload, manifest); err != nil {
				return err
			}
			_, err := e.tryRegistration(0, manifest.ReleaseID, nil)
			return err
		})
	}
	require.NoError(t, uploads.Wait())
	checkUpload := func(site *coordinatortest.Site) error {
		manifest := ledgertest.NewManifest(site.Name, site.Table, "next")
		_, err := rpc.CallLeader(t.Context(), node, protocol.CheckUpload, manifest)
		return err
	}
	require.Equal(t, protocol.CodeOverloaded, protocol.GetCode(checkUpload(e.Sites[0])))
	require.NoError(t, checkUpload(e.Sites[1]))

	e.connectSites(e.Sites, nil, e.nodes...)
	require.Eventually(t, func() bool {
		status := coordinatortest.Call(t, e.Auditor, protocol.GetStatus, protocol.Empty{})
		return status.Tables[0].AcceptedCount == releaseCount
	}, 4*waitTimeout, 10*pollInterval)
	require.NoError(t, checkUpload(e.Sites[0]))
}

// receiveAssignment opens a stream as site, and returns its first assignment.
func (e *exchange) receiveAssignment(site *coordinatortest.Site) (*rpc.Stream, *protocol.Assignment) {
	stream, err := site.Client.OpenStream(e.t.Context(), e.nodes[0].Address, protocol.ScoreStream)
	require.NoError(e.t, err)
	e.t.Cleanup(stream.Close)
	var frame protocol.AssignmentFrame
	for frame.Assignment == nil {
		require.NoError(e.t, stream.Receive(&frame, 1<<20))
	}
	return stream, frame.Assignment
}

// requireClose pings stream until the node closes it.
func requireClose(t *testing.T, stream *rpc.Stream) {
	require.Eventually(t, func() bool {
		return stream.Send(protocol.ScoreFrame{}) != nil || stream.Receive(new(protocol.AssignmentFrame), 1<<20) != nil
	}, waitTimeout, pollInterval)
}

func signScore(
	signer *coordinatortest.Site,
	assignment *protocol.Assignment,
	edit func(*protocol.Score),
) protocol.ScoreFrame {
	score := protocol.Score{
		Sequence: assignment.Sequence, ContentDigest: assignment.ContentDigest, Validator: signer.Name,
		Statistics: ledgertest.NewStatistics(assignment.CheckCount, false),
	}
	edit(&score)
	return protocol.ScoreFrame{
		Sequence: assignment.Sequence,
		Score:    new(protocol.NewScoreRecord(protocol.Sign(signer.SigningKey, score))),
	}
}

func TestInvalidScoreEndsItsStreamAndSpoilsNoPanel(t *testing.T) {
	e := startPanelNodes(t, 1, 7)
	validators := e.registerRelease(0, "batch", nil)
	first := validators[0]
	var assignment *protocol.Assignment
	for _, invalid := range []struct {
		signer *coordinatortest.Site
		edit   func(*protocol.Score)
	}{
		{first, func(score *protocol.Score) { score.Sequence++ }},
		{first, func(score *protocol.Score) { score.ContentDigest[0]++ }},
		{first, func(score *protocol.Score) { score.Statistics[0] = math.NaN() }},
		{first, func(score *protocol.Score) { score.Statistics = score.Statistics[1:] }},
		{validators[1], func(*protocol.Score) {}},
		{validators[1], func(score *protocol.Score) { score.Validator = first.Name }},
	} {
		var stream *rpc.Stream
		stream, assignment = e.receiveAssignment(first)
		require.NoError(t, stream.Send(signScore(invalid.signer, assignment, invalid.edit)))
		requireClose(t, stream)
	}
	uninvited, err := e.Sites[0].Client.OpenStream(t.Context(), e.nodes[0].Address, protocol.ScoreStream)
	require.NoError(t, err)
	defer uninvited.Close()
	require.NoError(t, uninvited.Send(signScore(e.Sites[0], assignment, func(*protocol.Score) {})))

	e.connectSites(validators[1:], nil, e.nodes[0])
	require.Zero(t, e.requireVerdict("batch", protocol.StateAccepted).ComputeTally().FailCount)
}

func TestRepeatedScoreCountsOnce(t *testing.T) {
	e := startPanelNodes(t, 1, 7)
	first := e.registerRelease(0, "batch", nil)[0]
	stream, assignment := e.receiveAssignment(first)
	for range 6 {
		require.NoError(t, stream.Send(signScore(first, assignment, func(*protocol.Score) {})))
	}
	e.waitForScoreCount("batch", 1)
	require.Equal(t, protocol.StatePending, e.auditRelease("batch").Verdict.State)
}

func TestFailedValidatorIsAskedAgain(t *testing.T) {
	e := startPanelNodes(t, 1, 7)
	stream, assignment := e.receiveAssignment(e.registerRelease(0, "batch", nil)[0])
	require.NoError(t, stream.Send(protocol.ScoreFrame{Sequence: assignment.Sequence}))
	var frame protocol.AssignmentFrame
	for frame.Assignment == nil {
		require.NoError(t, stream.Send(protocol.ScoreFrame{}))
		require.NoError(t, stream.Receive(&frame, 1<<20))
	}
	require.Equal(t, assignment.Sequence, frame.Assignment.Sequence)
}

func TestSuspensionClosesAnOpenStream(t *testing.T) {
	e := startPanelNodes(t, 1, 7)
	first := e.registerRelease(0, "batch", nil)[0]
	stream, _ := e.receiveAssignment(first)
	coordinatortest.Call(
		t,
		e.OperatorClient,
		protocol.SetSuspension,
		protocol.Suspension{Name: first.Name, IsSuspended: true, Reason: "test"},
	)
	requireClose(t, stream)
	_, err := first.Client.OpenStream(t.Context(), e.nodes[0].Address, protocol.ScoreStream)
	require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err))
}

// See journal/bugs/screening/stalled-panel-keeps-passing-scores.md.
func TestNodesThatReachAQuorumOnlyTogetherDecideAPanel(t *testing.T) {
	e := startPanelNodes(t, 1, 6)
	// Each node reaches four of the five validators.
	e.connectSites(e.Sites[:4], nil, e.nodes...)
	e.connectSites(e.Sites[4:5], nil, e.nodes[0])
	e.connectSites(e.Sites[5:], nil, e.nodes[1])
	e.registerRelease(0, "batch", nil)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout/2)
	defer cancel()
	release, err := e.Sites[0].WaitForVerdict(ctx, "batch")
	require.NoError(t, err)
	require.Equal(t, protocol.StateAccepted, release.State)
	e.requireVerdict("batch", protocol.StateAccepted)
}

// registerWithScriptedLeader returns the result of a registration whose attempts fail with first, and then second.
func registerWithScriptedLeader(t *testing.T, first, second protocol.Code) error {
	alliance := rpctest.StartAlliance(t, 1)
	router := alliance.Coordinators[0].Router
	rpc.Handle(router, protocol.GetDirectory,
		func(context.Context, protocol.Peer, protocol.DirectoryRequest) (protocol.Directory, error) {
			return protocol.Directory{Revision: 1, Tables: []protocol.Table{{}}}, nil
		})
	rpc.Handle(router, protocol.ClaimPanels, func(
		ctx context.Context, _ protocol.Peer, _ protocol.PanelClaim,
	) (response protocol.PanelGrant, _ error) {
		<-ctx.Done()
		return response, ctx.Err()
	})
	var hasFailed atomic.Bool
	rpc.Handle(router, protocol.SubmitBlock,
		func(context.Context, protocol.Peer, []protocol.BlockItem) ([]protocol.BlockOutcome, error) {
			if !hasFailed.Swap(true) {
				return nil, protocol.NewError(first, "first attempt")
			}
			return []protocol.BlockOutcome{{Refusal: protocol.NewError(second, "second attempt")}}, nil
		})

	identity, err := pki.LoadIdentity(filepath.Join(filepath.Dir(alliance.Operator.Identity.Directory), "storage-1"))
	require.NoError(t, err)
	client := rpc.NewClient(identity)
	defer client.Close()
	members := membership.NewTracker(client, filepath.Join(t.TempDir(), "directory"))
	_, err = rpc.RetryTransient(
		t.Context(),
		func(ctx context.Context) (any, error) { return nil, members.Refresh(ctx) },
	)
	require.NoError(t, err)
	runner := panels.NewRunner(client, members, identity.GetExchangeKey())
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { runner.Run(ctx) })
	_, _, err = runner.RegisterRelease(ctx, protocol.ReleaseRegistration{}, nil)
	return err
}

func TestRefusalAfterAnUnknownOutcomeIsFinalOnlyIfPermanent(t *testing.T) {
	t.Parallel()
	for _, codes := range []struct{ first, second, expected protocol.Code }{
		{protocol.CodeOutcomeUnknown, protocol.CodeForbidden, protocol.CodeOutcomeUnknown},
		{protocol.CodeOutcomeUnknown, protocol.CodeOverQuota, protocol.CodeOutcomeUnknown},
		{protocol.CodeOutcomeUnknown, protocol.CodeConflict, protocol.CodeConflict},
		{protocol.CodeUnavailable, protocol.CodeOverQuota, protocol.CodeOverQuota},
	} {
		err := registerWithScriptedLeader(t, codes.first, codes.second)
		require.Equal(t, codes.expected, protocol.GetCode(err), "%+v: %v", codes, err)
	}
}

func TestStreamIsQuietOnlyWithoutAssignments(t *testing.T) {
	e := startPanelNodes(t, 1, 7)
	first := e.registerRelease(0, "batch", nil)[0]
	stream, assignment := e.receiveAssignment(first)
	ping := protocol.ScoreFrame{ExpectsAnswer: true, QuietPeriod: time.Hour}
	receiveQuietPeriod := func() time.Duration {
		var frame protocol.AssignmentFrame
		require.NoError(t, stream.Receive(&frame, 1<<20))
		return frame.QuietPeriod
	}
	// The first answer may be the node's own ping.
	for range 3 {
		require.NoError(t, stream.Send(ping))
		require.Zero(t, receiveQuietPeriod())
	}
	require.NoError(t, stream.Send(signScore(first, assignment, func(*protocol.Score) {}), ping))
	quietPeriod := receiveQuietPeriod()
	for quietPeriod == 0 {
		quietPeriod = receiveQuietPeriod()
	}
	require.Equal(t, protocol.MaxQuietPeriod, quietPeriod)
}
