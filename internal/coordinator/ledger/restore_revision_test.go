package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
)

// See journal/bugs/recovery/repeated-restore-lowers-directory-revision.md.
func TestRepeatedRestoreRaisesTheRevisionAfterAClockCorrection(t *testing.T) {
	restored, archive := ledgertest.NewLedger(7, false), ledgertest.NewLedger(7, false)
	ledger.BeginRestore(restored, restored.TimeMs+time.Hour.Milliseconds(), "a backup")
	superseded := ledger.DescribeSupersededRestore(restored)
	ledger.BeginRestore(archive, restored.TimeMs+time.Minute.Milliseconds(), "an archive")
	ledger.SupersedeRestore(archive, superseded)

	require.Greater(t, ledger.GetRevision(archive), ledger.GetRevision(restored))
}
