package cli

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"cirrus.example/cirrus/internal/base/filepaths"
)

var pathFlagNames = []string{
	"output", "dir", "tiles", "profile", "checkpoint", "input", "mirror", "confirm-with", "cache", "pool",
}

// resolvePathFlags resolves each path up to its last "..", as the kernel does. filepath.Join would
// remove that element together with a symbolic link that precedes it.
func resolvePathFlags(command *cobra.Command) {
	for _, name := range pathFlagNames {
		flag := command.Flag(name)
		if flag == nil {
			continue
		}
		resolvePath := filepaths.ResolveParents
		if name == "input" {
			resolvePath = func(pattern string) string { return filepaths.ResolvePattern("", pattern) }
		}
		// Every string is a valid value.
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			var paths []string
			for _, path := range list.GetSlice() {
				paths = append(paths, resolvePath(path))
			}
			_ = list.Replace(paths)
		} else if flag.Value.Type() == "string" {
			_ = flag.Value.Set(resolvePath(flag.Value.String()))
		}
	}
}
