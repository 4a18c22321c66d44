package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
)

// See journal/bugs/recovery/repeated-restore-drops-cap.md.
func TestRepeatedRestoreKeepsLimitsAfterAClockCorrection(t *testing.T) {
	setQuota := func(l *ledgertest.Ledger, quotaBytes int64) int64 {
		command := ledger.SetLimits{Site: ledgertest.GetSiteName(0), QuotaBytes: quotaBytes}
		return ledgertest.MustExecute(l, ledgertest.Operator, command).QuotaBytes
	}
	restored, archive := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	// Their common history has a resumed restore whose clock was ahead.
	for _, l := range []*ledgertest.Ledger{restored, archive} {
		ledger.BeginRestore(l, l.TimeMs+time.Hour.Milliseconds(), "a backup")
		ledgertest.MustExecute(l, ledgertest.Operator, ledger.Resume{})
	}
	ledger.BeginRestore(restored, restored.TimeMs, "an archive")
	require.EqualValues(t, 1, setQuota(restored, 1))
	require.Empty(t, ledger.RepeatLimitsRequests(archive, restored.TimeMs+1, ledger.ListLimitsRequests(restored)))

	quotaBytes := setQuota(archive, 0) // Zero leaves the quota unchanged.
	require.EqualValues(t, 1, quotaBytes)
}

func TestLaterRestoreOverridesLimitsAfterAClockCorrection(t *testing.T) {
	restored, archive := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	command := ledger.SetLimits{Site: ledgertest.GetSiteName(0)}
	for index, l := range []*ledgertest.Ledger{restored, archive} {
		ledger.BeginRestore(l, l.TimeMs+time.Hour.Milliseconds(), "a backup")
		ledgertest.MustExecute(l, ledgertest.Operator, ledger.Resume{})
		l.TimeMs += int64(index) * time.Minute.Milliseconds()
		ledger.BeginRestore(l, l.TimeMs, "an archive")
		ledgertest.MustExecute(
			l,
			ledgertest.Operator,
			ledger.SetLimits{Site: command.Site, QuotaBytes: int64(index) + 1},
		)
	}
	require.Empty(t, ledger.RepeatLimitsRequests(archive, archive.TimeMs+1, ledger.ListLimitsRequests(restored)))
	require.EqualValues(t, 2, ledgertest.MustExecute(archive, ledgertest.Operator, command).QuotaBytes)
}

func TestRepeatedRestoreKeepsLimitsOverAnUnknownEarlierRestore(t *testing.T) {
	setQuota := func(l *ledgertest.Ledger, quotaBytes int64) int64 {
		command := ledger.SetLimits{Site: ledgertest.GetSiteName(0), QuotaBytes: quotaBytes}
		return ledgertest.MustExecute(l, ledgertest.Operator, command).QuotaBytes
	}
	restored, archive := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	// Only archive has this earlier restore, whose clock was ahead.
	ledger.BeginRestore(archive, archive.TimeMs+time.Hour.Milliseconds(), "a backup")
	ledger.BeginRestore(restored, restored.TimeMs, "an archive")
	require.EqualValues(t, 1, setQuota(restored, 1))
	require.Empty(t, ledger.RepeatLimitsRequests(archive, restored.TimeMs+1, ledger.ListLimitsRequests(restored)))

	quotaBytes := setQuota(archive, 0) // Zero leaves the quota unchanged.
	require.EqualValues(t, 1, quotaBytes)
}

func TestUnorderedRestoresKeepTheLowerCapAtAnyClock(t *testing.T) {
	site := ledgertest.GetSiteName(0)
	scaleCap := func(factor int64) budget.Budget {
		initial := ledgertest.SiteCap
		return budget.Budget{MicroEpsilon: initial.MicroEpsilon / 8 * factor, PicoDelta: initial.PicoDelta / 8 * factor}
	}
	setCap := func(l *ledgertest.Ledger, factor int64) budget.Budget {
		return ledgertest.MustExecute(l, ledgertest.Operator, ledger.SetLimits{Site: site, Cap: scaleCap(factor)}).Cap
	}
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		for _, archivedFactor := range []int64{5, 7} {
			restored, archive := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
			ledger.BeginRestore(restored, restored.TimeMs, "an archive")
			setCap(restored, 4)
			setCap(restored, 6)
			requests := ledger.ListLimitsRequests(restored)
			require.Empty(t, ledger.ListSitesWithUnorderedLimits(archive, requests))
			ledger.BeginRestore(archive, archive.TimeMs+offset.Milliseconds(), "a backup")
			setCap(archive, archivedFactor)

			require.Contains(t, ledger.ListSitesWithUnorderedLimits(archive, requests), site)
			require.Empty(t, ledger.RepeatLimitsRequests(archive, restored.TimeMs+1, requests))
			require.Equal(t, scaleCap(min(6, archivedFactor)), setCap(archive, 0), "clock offset %s", offset)
			require.Empty(t, ledger.ListSitesWithUnorderedLimits(archive, requests))
		}
	}
}

func TestRepeatedRestoreRaisesLimitsOnlyForAuthorizedIssuers(t *testing.T) {
	setQuota := func(l *ledgertest.Ledger, issuerName string, quotaBytes int64) int64 {
		issuer := protocol.Peer{Name: issuerName, Role: protocol.RoleOperator}
		command := ledger.SetLimits{Site: ledgertest.GetSiteName(0), QuotaBytes: quotaBytes}
		return ledgertest.MustExecute(l, issuer, command).QuotaBytes
	}
	founder := ledgertest.Operator.Name
	for _, c := range []struct {
		issuerName                string
		quotaBytes, expectedBytes int64
	}{{"deputy", 9, 5}, {"deputy", 2, 2}, {"invitee", 9, 5}, {"vice", 9, 9}} {
		first, archive := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
		for _, l := range []*ledgertest.Ledger{first, archive} {
			applyOperatorSteps(t, l, []operatorStep{
				{founder, "founder", "invite", "deputy", "a"}, {"", "deputy", "join", "deputy", "a"},
			})
		}
		executeSuspension(archive, ledgertest.Operator, "deputy", true)
		ledger.BeginRestore(first, first.TimeMs, "a backup")
		applyOperatorSteps(t, first, []operatorStep{
			{founder, "founder", "invite", "vice", "b"}, {"", "vice", "join", "vice", "b"},
			{"deputy", "deputy", "invite", "invitee", "c"}, {"", "invitee", "join", "invitee", "c"},
		})
		setQuota(first, founder, 5)
		setQuota(first, c.issuerName, c.quotaBytes)

		refusals := ledger.RepeatLimitsRequests(archive, first.TimeMs+1, ledger.ListLimitsRequests(first))
		require.Equal(t, c.expectedBytes, setQuota(archive, founder, 0), c)
		require.Equal(t, c.expectedBytes != c.quotaBytes, len(refusals) > 0, c)
	}
}
