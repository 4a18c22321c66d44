//go:build !unix

package durable

import (
	"io/fs"
	"os"
)

// copyOwner does nothing, because this system has no numeric owners.
func copyOwner(*os.File, fs.FileInfo) {}

// InheritTreeOwner does nothing, because this system has no numeric owners.
func InheritTreeOwner(_, _ string) {}

func copyGroup(*os.File, fs.FileInfo) bool { return true }
