package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
)

// An unset shell variable must not widen a recall, which cannot be undone.
func TestRecallRefusesAnEmptySelector(t *testing.T) {
	c := coordinatortest.Start(t, 1, 1)
	for emptyFlag, selector := range map[string]string{"--release-id": "--table=labs", "--table": "--all"} {
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs([]string{
			"alliance", "recall", "--profile", c.GetProfileDirectory(c.Operator), "--site=site-1", "--reason=test",
			selector, emptyFlag, "",
		})
		require.ErrorContains(t, root.ExecuteContext(t.Context()), emptyFlag+" is empty")
	}
}
