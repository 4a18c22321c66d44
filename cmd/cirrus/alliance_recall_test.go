package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/coordinatortest"
	"cirrus.example/cirrus/internal/protocol"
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

func TestRefusedRecallOfAGeneratorEndsADelayedAttempt(t *testing.T) {
	c := coordinatortest.Start(t, 1, 1)
	added := protocol.Node{Name: "added-storage", Address: "127.0.0.1:1"}
	require.False(t, c.GetDirectory().HasStorageNode(added.Name))
	sendAddition := prepareDelayedChange(t, c, protocol.StorageChange{Add: []protocol.Node{added}})

	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs([]string{
		"alliance", "recall", "--profile", c.GetProfileDirectory(c.Operator),
		"--site", "unknown", "--generator", "abcdef012345", "--reason", "poison",
	})
	err := root.ExecuteContext(t.Context())
	require.Equal(t, protocol.CodeNotFound, protocol.GetCode(err), "%v", err)

	err = sendAddition()
	isMember := c.GetDirectory().HasStorageNode(added.Name)
	require.False(t, isMember, "the delayed attempt returned the error %v", err)
}
