package state

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
)

// deriveSamplingSecret differs between a site's artifacts, even if their models are equal.
func (s *Site) deriveSamplingSecret() [32]byte {
	entries, _ := os.ReadDir(s.getPath(artifactDirectory))
	return sha256.Sum256(fmt.Appendln(nil, filepath.Base(s.directory), len(entries)))
}
