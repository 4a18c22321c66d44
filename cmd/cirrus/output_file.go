package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/base/durable"
)

// writeOutputFile replaces the target of a symbolic link, which would otherwise keep its outdated content.
func writeOutputFile(path string, write func(io.Writer) error) error {
	if _, err := os.Readlink(path); err == nil {
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return fmt.Errorf("resolve the symbolic link in --output: %w", err)
		}
	}
	return durable.WriteStream(path, write)
}
