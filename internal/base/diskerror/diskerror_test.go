package diskerror

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyARepeatedFailureOnAWorkingDiskIsDamage(t *testing.T) {
	workingDisk := t.TempDir()
	failingDisk := filepath.Join(workingDisk, "absent")
	for name, test := range map[string]struct {
		directory                string
		cause                    error
		failureCount             int
		isBadSector, isTransient bool
	}{
		"bad sector":      {workingDisk, syscall.EIO, 100, true, false},
		"short outage":    {workingDisk, syscall.EIO, readAttemptCount - 1, false, false},
		"whole disk":      {failingDisk, syscall.EIO, 100, false, true},
		"no memory":       {workingDisk, syscall.ENOMEM, 100, false, true},
		"end of the file": {workingDisk, io.EOF, 100, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			callCount := 0
			err := RetryRead(test.directory, func() error {
				if callCount++; callCount > test.failureCount {
					return nil
				}
				return test.cause
			})
			require.Equal(t, test.failureCount < readAttemptCount, err == nil)
			require.Equal(t, test.isTransient, IsTransient(err))
			if test.isBadSector {
				require.ErrorIs(t, err, ErrBadSector)
			} else {
				require.NotErrorIs(t, err, ErrBadSector)
			}
		})
	}
	leftovers, err := os.ReadDir(workingDisk)
	require.NoError(t, err)
	require.Empty(t, leftovers)
}
