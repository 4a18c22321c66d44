package restore_test

import (
	"flag"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/test/overlaytest"
	"cirrus.example/cirrus/test/slowtest"
)

var testSchema = schema.MustParse(`{name: labs, kind: table, one_row_per_patient: true, label: label, columns: [
	{name: age, type: integer, min: 0, max: 110}, {name: lactate, type: float, min: 0.1, max: 30},
	{name: label, type: category, values: ["0", "1"]}]}`)

// exchange runs no validators.
type exchange struct {
	*coordinatortest.Exchange
	t *testing.T
}

func startExchange(t *testing.T, coordinatorCount, storageCount int) *exchange {
	return startWithConfig(t, coordinatortest.Config{CoordinatorCount: coordinatorCount, StorageCount: storageCount})
}

func startWithConfig(t *testing.T, config coordinatortest.Config) *exchange {
	slowtest.SkipIfShort(t)
	t.Parallel()
	e := &exchange{coordinatortest.StartExchange(t, config, testSchema, 7), t}
	e.StopValidators()
	e.waitUntilCaughtUp(append(e.StorageNodes, e.Coordinators...)...)
	return e
}

func (e *exchange) probeNode(t require.TestingT, node protocol.Node) protocol.LogReport {
	client, err := rpc.OpenClient(e.GetProfileDirectory(e.Coordinators[0].Name))
	require.NoError(t, err)
	defer client.Close()
	report, err := rpc.CallNode(e.t.Context(), client, node, protocol.Promise, protocol.PromiseRequest{})
	require.NoError(t, err)
	return report
}

// waitUntilCaughtUp returns once nodes hold the leader's log, and know that it is acknowledged.
func (e *exchange) waitUntilCaughtUp(nodes ...protocol.Node) {
	e.t.Helper()
	end := e.probeNode(e.t, e.Coordinators[e.FindLeader()]).End
	for _, node := range nodes {
		e.WaitUntil(func(t *assert.CollectT) {
			report := e.probeNode(t, node)
			require.True(t, report.IsRecovered && !report.Acknowledged.IsBefore(end), "%+v", report)
		})
	}
}

func (e *exchange) waitUntilRecovered(node protocol.Node) {
	e.WaitUntil(func(t *assert.CollectT) { require.True(t, e.probeNode(t, node).IsRecovered) })
}

// restartEmpty restarts the storage nodes at indexes with empty disks, at once.
func (e *exchange) restartEmpty(indexes ...int) {
	for _, index := range indexes {
		e.Storage[index].Stop()
		e.EraseDisk(e.Storage[index].Name)
	}
	for _, index := range indexes {
		e.Storage[index].Restart()
	}
}

func (e *exchange) stopCoordinators() {
	for index := range e.Coordinators {
		e.StopCoordinator(index)
	}
}

// history is what an exchange has acknowledged, with one change of each kind.
type history struct {
	suspendedReader, revokedReader *rpc.Client
	accounts                       map[string]protocol.Account
	directory                      *protocol.Directory
	checkpoint                     string
	version                        int64
}

func (e *exchange) listAccounts() map[string]protocol.Account {
	accounts := map[string]protocol.Account{}
	for _, member := range e.GetDirectory().Members {
		if member.Role == protocol.RoleSite {
			accounts[member.Name] = coordinatortest.Call(e.t, e.OperatorClient, protocol.GetSiteAccount, member.Name)
		}
	}
	return accounts
}

func (e *exchange) makeHistory() history {
	t, operator := e.t, e.OperatorClient
	h := history{
		suspendedReader: e.JoinMember("suspended", protocol.RoleReader),
		revokedReader:   e.JoinMember("revoked", protocol.RoleReader),
	}
	suspension := protocol.Suspension{Name: "suspended", IsSuspended: true, Reason: "test"}
	coordinatortest.Call(t, operator, protocol.SetSuspension, suspension)
	revocation := protocol.InviteRequest{
		Peer:        h.revokedReader.Identity.Peer,
		TokenDigest: ledgertest.MakeDigest("token"),
	}
	coordinatortest.Call(t, operator, protocol.ReplaceKey, revocation)
	limits := protocol.Limits{
		Site: e.Sites[0].Name,
		Cap:  budget.Cap{Budget: ledgertest.SiteCap.Add(ledgertest.SiteCap)},
	}
	coordinatortest.Call(t, operator, protocol.SetLimits, limits)
	generator := ledgertest.NewCharge("late", testSchema.Name, protocol.ArtifactGenerator)
	coordinatortest.Call(t, e.JoinMember("late", protocol.RoleSite), protocol.ChargeArtifact, generator)
	recall := protocol.RecallRequest{
		RequestID:   "recall",
		Site:        "late",
		GeneratorID: generator.ArtifactID,
		Reason:      "test",
	}
	coordinatortest.Call(t, operator, protocol.Recall, recall)

	stopValidators := e.StartValidators(e.Sites, func(_ *coordinatortest.Site, assignment protocol.Assignment) bool {
		return assignment.Publisher != e.Sites[1].Name
	})
	require.Equal(t, protocol.StateRejected, e.PublishRelease(e.Sites[1], "rejected").State)
	h.version = e.PublishRelease(e.Sites[0], "accepted").Version
	stopValidators()
	_, err := e.Registrar.RegisterRelease(
		t.Context(),
		ledgertest.NewManifest(e.Sites[2].Name, testSchema.Name, "undecided"),
	)
	require.NoError(t, err)
	h.accounts, h.directory, h.checkpoint = e.listAccounts(), e.GetDirectory(), e.getLatestCheckpoint()
	return h
}

func (e *exchange) getLatestCheckpoint() string {
	return coordinatortest.Call(e.t, e.Auditor, protocol.GetLatest, protocol.LatestRequest{}).Note
}

func (e *exchange) requireRefusal(clients ...*rpc.Client) {
	e.t.Helper()
	for _, client := range clients {
		_, err := rpc.CallLeader(e.t.Context(), client, protocol.GetDirectory, protocol.DirectoryRequest{})
		require.Equal(e.t, protocol.CodeForbidden, protocol.GetCode(err), "%s: %v", client.Identity.Name, err)
	}
}

// requireHistory checks that nothing of h is lost, and that the members need no action.
func (e *exchange) requireHistory(h history) {
	t := e.t
	t.Helper()
	request := protocol.VerifyPoolRequest{Checkpoints: []string{h.checkpoint}}
	report := coordinatortest.Call(t, e.OperatorClient, protocol.VerifyPool, request)
	expected := protocol.PoolReport{
		Version:          h.version,
		UnconfirmedSites: []string{},
		RevokedMembers:   []string{"revoked"},
	}
	require.Equal(t, expected, report)
	require.Equal(t, h.checkpoint, e.getLatestCheckpoint())
	e.requireRefusal(h.suspendedReader, h.revokedReader)
	require.Equal(t, h.accounts, e.listAccounts())
	directory := e.GetDirectory()
	require.Subset(t, h.directory.Members, directory.Members)
	require.Equal(t, h.directory.Tables, directory.Tables)

	reused := ledgertest.NewManifest(e.Sites[1].Name, testSchema.Name, "rejected")
	reused.ContentDigest = ledgertest.MakeDigest("new content")
	_, err := e.Registrar.RegisterRelease(t.Context(), reused)
	require.Equal(t, protocol.CodeConflict, protocol.GetCode(err))
	_, releases := e.VerifyTrail()
	require.Equal(t, protocol.StateAccepted, releases["accepted"].Verdict.State)
}

// requireVerdict checks that the release which was undecided in h enters the next version.
func (e *exchange) requireVerdict(h history) {
	e.t.Helper()
	defer e.StartValidators(e.Sites, nil)()
	release, err := e.Sites[2].WaitForVerdict(e.t.Context(), "undecided")
	require.NoError(e.t, err)
	require.Equal(e.t, h.version+1, release.Version, release.Reason)
}

// verifyPoolOnce returns nil if the first coordinator acknowledges an entry.
func (e *exchange) verifyPoolOnce() error {
	request := protocol.VerifyPoolRequest{}
	_, err := rpc.CallNode(e.t.Context(), e.OperatorClient, e.Coordinators[0], protocol.VerifyPool, request)
	return err
}

func (e *exchange) waitForVoters() {
	e.WaitUntil(func(t *assert.CollectT) {
		require.Empty(
			t,
			coordinatortest.Call(e.t, e.OperatorClient, protocol.GetCoordinators, protocol.Empty{}).Learners,
		)
	})
}

var plantsBugs = flag.Bool("planted-bugs", false, "run the tests against each planted bug")

// The first two bugs are mutants of package model.
func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range []struct{ name, original, replacement, test string }{
		{
			"restore-drops-silent-archives", "return slices.Contains(r.RemovedNames, node.Name)",
			"return reports[node.Name].Incarnation == 0", "TestSilentStorageNodesKeepTheirVotes",
		},
		{
			"restore-as-sole-voter", "append(keptNames, self)", "append(keptNames[:0], self)",
			"TestCoordinatorsThatAnswerKeepTheirVotes",
		},
		{
			"restore-counts-blank-disks", "counted).HasData {", "counted).HasQuorum {",
			"TestNewPoolIDIsUsedOnlyIfNeeded",
		},
	} {
		t.Run(bug.name, func(t *testing.T) {
			source := overlaytest.EditSource(t, "plan.go", bug.original, bug.replacement)
			if !*plantsBugs {
				t.Skip("run with -planted-bugs")
			}
			overlayPath := overlaytest.WriteOverlay(t, map[string]string{"plan.go": source})
			// A build error fails the command too, so the outcome is read from the output.
			output, _ := exec.Command(
				"go",
				"test",
				"-overlay",
				overlayPath,
				"-vet=off",
				"-run",
				bug.test,
				".",
			).CombinedOutput()
			require.Contains(t, string(output), "--- FAIL: "+bug.test)
		})
	}
}
