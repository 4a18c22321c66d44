// Package knownissue marks the assertions that fail because of a bug in the README's known issues.
package knownissue

import (
	"fmt"
	"runtime"
	"sync"

	"github.com/stretchr/testify/require"
)

// Reporter is the part of testing.TB that ExpectFailure uses.
type Reporter interface {
	Helper()
	Logf(format string, arguments ...any)
	Errorf(format string, arguments ...any)
}

type failureRecorder struct {
	messages []string
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) FailNow() {
	runtime.Goexit()
}

// ExpectFailure runs assertions of the correct behavior, and fails the test if all of them hold.
// Keep the set-up outside assertions, so that its failure is not mistaken for the bug.
func ExpectFailure(t Reporter, assertions func(t require.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	// FailNow ends the goroutine that calls it.
	var group sync.WaitGroup
	group.Go(func() { assertions(&recorder) })
	group.Wait()
	if len(recorder.messages) == 0 {
		t.Errorf("the known issue no longer shows; remove ExpectFailure and its entry in README.md")
		return
	}
	t.Logf("expected failure: %s", recorder.messages[0])
}
