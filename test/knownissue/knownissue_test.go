package knownissue

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type recordingReporter struct {
	failureRecorder
}

func (*recordingReporter) Helper()             {}
func (*recordingReporter) Logf(string, ...any) {}

func TestFailedAssertionIsExpected(t *testing.T) {
	var reporter recordingReporter
	ExpectFailure(&reporter, func(t require.TestingT) {
		require.Equal(t, 1, 2)
		panic("a failed requirement must end the assertions")
	})
	require.Empty(t, reporter.messages)
}

func TestPassedAssertionFailsTheTest(t *testing.T) {
	var reporter recordingReporter
	ExpectFailure(&reporter, func(t require.TestingT) { require.Equal(t, 1, 1) })
	require.Len(t, reporter.messages, 1)
}
