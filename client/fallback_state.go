package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"cirrus.example/cirrus/internal/base/durable"
)

// The fallback state file holds the versions that could not be saved in the profile, because that is read-only or
// its disk is full. Every new version is compared with both files. See journal/saved-version.md.

// findFallbackStatePath returns "" if the user has no state directory. Copies of a profile share the file, because a
// job may mount its profile at a new path each time.
func (c *Client) findFallbackStatePath() string {
	homeDirectory, _ := os.UserHomeDir()
	stateDirectory := os.Getenv("XDG_STATE_HOME")
	// The XDG specification ignores a relative path.
	if !filepath.IsAbs(stateDirectory) {
		stateDirectory = filepath.Join(homeDirectory, ".local", "state")
	}
	if !filepath.IsAbs(stateDirectory) {
		return ""
	}
	return filepath.Join(stateDirectory, "cirrus", filepath.Base(c.rpc.Identity.Name), filepath.Base(c.getStatePath()))
}

// isAbsentState reports whether the error of reading path shows that this user has saved no state there. The home
// directory may be inaccessible, as under sudo or systemd's ProtectHome.
func (c *Client) isAbsentState(path string, readError error) bool {
	if path != c.fallbackStatePath {
		return errors.Is(readError, fs.ErrNotExist)
	}
	_, err := os.Lstat(path)
	return errors.Is(readError, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR)
}

// loadFallbackState follows the load of the profile's state.
func (c *Client) loadFallbackState() {
	c.fallbackStatePath = c.findFallbackStatePath()
	file := c.readStateFile(c.fallbackStatePath)
	if file.tree.N == 0 && file.readError == nil {
		return
	}
	// Another user may have saved the profile's version, without a comparison with this file.
	c.committedNumber = 0
	if file.tree.N > c.trusted.N {
		c.trusted, c.saved.Checkpoint = file.tree, file.state.Checkpoint
		clear(c.provenTrees)
		c.provenTrees[c.fallbackStatePath] = file.tree
	}
}

// saveFallbackState saves a version whose write to the profile has failed with profileError.
func (c *Client) saveFallbackState(ctx, lockContext context.Context, update stateUpdate, profileError error) error {
	writeError := errors.New("there is no home directory")
	if c.fallbackStatePath != "" {
		// The write reports the failure.
		_ = durable.MakeDirectory(filepath.Dir(c.fallbackStatePath))
		var err error
		if writeError, err = c.updateStateFile(ctx, lockContext, c.fallbackStatePath, update); err != nil {
			return err
		}
	}
	if writeError == nil {
		return nil
	}
	return fmt.Errorf("version %d was not saved, so a later rollback of the pool would go unnoticed; make the profile "+
		"writable, or set XDG_STATE_HOME to a writable directory: %w; %w", update.tree.N, profileError, writeError)
}
