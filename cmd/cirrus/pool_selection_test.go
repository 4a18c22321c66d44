package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptySiteFlagIsRefused(t *testing.T) {
	command := newPoolPullCommand()
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs([]string{
		"--profile", t.TempDir(), "--output", t.TempDir(), "--table", "labs", "--view", "published", "--site", "",
	})
	require.ErrorContains(t, command.Execute(), "--site is empty")
}
