package audit_test

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/audit"
)

func newAuditorOfRelease5(t *testing.T) *auditor {
	a := newAuditor(t, 3)
	a.addParts(10)
	require.NoError(t, a.verifyParts())
	audit.WriteRelease5State(t, a.checkpointDirectory)
	return a
}

func TestCheckpointOfRelease5IsRebuiltOnce(t *testing.T) {
	a := newAuditorOfRelease5(t)
	expected, err := audit.VerifyParts(a.directory, "", a.key.verifier, io.Discard)
	require.NoError(t, err)
	for _, resumedEventCount := range []uint64{0, expected.EventCount} {
		report, err := audit.VerifyParts(a.directory, a.checkpointDirectory, a.key.verifier, io.Discard)
		require.NoError(t, err)
		require.Equal(t, resumedEventCount, report.ResumedEventCount)
		requireEqualReports(t, expected, report)
	}
}

type limitedWriter struct{ remainingSize int }

func (w *limitedWriter) Write(data []byte) (int, error) {
	if w.remainingSize -= len(data); w.remainingSize < 0 {
		return 0, errors.ErrUnsupported
	}
	return len(data), nil
}

func TestInterruptedRebuildStillShowsAMissingOrEditedPart(t *testing.T) {
	a := newAuditorOfRelease5(t)
	_, err := audit.VerifyParts(a.directory, a.checkpointDirectory, a.key.verifier, &limitedWriter{len(a.readPart(0))})
	require.ErrorIs(t, err, errors.ErrUnsupported)

	last := a.readPart(9)
	a.removePart(9)
	require.ErrorContains(t, a.verifyParts(), "is missing")
	a.replacePart(9, append(last, '\n'))
	require.ErrorContains(t, a.verifyParts(), "modified after it was verified")
	a.replacePart(9, last)
	require.NoError(t, a.verifyParts())
}
