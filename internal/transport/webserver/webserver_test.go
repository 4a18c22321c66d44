package webserver

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestConcurrentFirstLoadsAgreeOnOneToken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	tokens := make([]Token, 8)
	var loads errgroup.Group
	for index := range tokens {
		loads.Go(func() (err error) {
			tokens[index], err = LoadToken(path)
			return err
		})
	}
	require.NoError(t, loads.Wait())
	require.Len(t, slices.Compact(tokens), 1)
}
