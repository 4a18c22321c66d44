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
	path, err := resolveOutputPath(path)
	if err != nil {
		return err
	}
	return durable.WriteStream(path, write)
}

func resolveOutputPath(path string) (string, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return "", fmt.Errorf("--output %s is not a regular file", path)
	}
	if _, err := os.Readlink(path); err == nil {
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return "", fmt.Errorf("resolve the symbolic link in --output: %w", err)
		}
	}
	// filepath.Dir would remove ".." together with a link that precedes it.
	directory, name := filepath.Split(path)
	directory, err := filepath.EvalSymlinks(directory + ".")
	if err != nil {
		return "", fmt.Errorf("resolve the directory of --output %s: %w", path, err)
	}
	return filepath.Join(directory, name), nil
}
