package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/test/knownissue"
)

func TestRecordsOfAbortedAttemptsAreDeleted(t *testing.T) {
	const dayCount = 100
	l := ledgertest.NewLedger(0, true)
	recordCount := len(dumpStore(l))
	for day := range dayCount {
		attempt := protocol.Attempt{FileDigest: ledgertest.MakeDigest("file"), AttemptID: protocol.AttemptID{byte(day)}}
		ledgertest.MustExecute(l, ledgertest.StorageNode, ledger.AbortAttempts{attempt})
		l.TimeMs += (24 * time.Hour).Milliseconds()
	}
	knownissue.ExpectFailure(t, func(t require.TestingT) {
		require.Less(t, len(dumpStore(l))-recordCount, dayCount)
	})
}
