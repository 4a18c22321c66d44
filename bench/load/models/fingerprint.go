package models

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
)

const importPrefix = "cirrus.example/cirrus/internal/"

// computeFingerprint hashes the files of packages and of every internal package that they
// import, directly or not. Tests are left out.
func computeFingerprint(sources fs.FS, packages ...string) (digest.Digest, error) {
	fileDigests := map[string]digest.Digest{}
	for index := 0; index < len(packages); index++ {
		entries, err := fs.ReadDir(sources, packages[index])
		if err != nil {
			return digest.Digest{}, err
		}
		for _, entry := range entries {
			name := path.Join(packages[index], entry.Name())
			if entry.IsDir() || strings.HasSuffix(name, "_test.go") {
				continue
			}
			content, err := fs.ReadFile(sources, name)
			if err != nil {
				return digest.Digest{}, err
			}
			fileDigests[name] = digest.Sum(content)
			packages = appendImports(packages, content)
		}
	}
	return digest.Sum(codec.Marshal(fileDigests)), nil
}

// appendImports adds the internal imports of a Go file, and ignores any other content.
func appendImports(packages []string, content []byte) []string {
	file, err := parser.ParseFile(token.NewFileSet(), "", content, parser.ImportsOnly)
	if err != nil {
		return packages
	}
	for _, imported := range file.Imports {
		name, isInternal := strings.CutPrefix(strings.Trim(imported.Path.Value, `"`), importPrefix)
		if isInternal && !slices.Contains(packages, name) {
			packages = append(packages, name)
		}
	}
	return packages
}
