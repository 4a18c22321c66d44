package profilestore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"cirrus.example/cirrus/internal/base/durable"
)

const (
	lockFile = "profile.lock"
	// lockTimeout bounds the wait for a paused writer. Identity.RetryFailedSave repeats the save.
	lockTimeout       = 2 * time.Second
	lockRetryInterval = 10 * time.Millisecond
)

// WithLock runs update while no other process replaces the key history, key or certificate in directory.
// update must read them itself. Readers need no lock, because each file is replaced atomically.
func WithLock(directory string, update func() error) error {
	path := filepath.Join(directory, lockFile)
	if err := durable.CreateSharedFile(path, GetKeyPath(directory)); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), lockTimeout)
	defer cancel()
	lock := flock.New(path)
	if _, err := lock.TryLockContext(ctx, lockRetryInterval); err != nil {
		return fmt.Errorf("lock %s, which another process with this profile may hold: %w", path, err)
	}
	return errors.Join(update(), lock.Unlock())
}
