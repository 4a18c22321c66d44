package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/test/knownissue"
)

// See journal/repeated-restore-drops-cap.md.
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
	knownissue.ExpectFailure(t, func(t require.TestingT) { require.EqualValues(t, 1, quotaBytes) })
}
