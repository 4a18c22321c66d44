package cli

import (
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var pathFlagNames = []string{"output", "dir", "tiles", "profile", "checkpoint", "input", "mirror"}

// resolvePathFlags resolves each path up to its last "..", as the kernel does. filepath.Join would
// remove that element together with a symbolic link that precedes it.
func resolvePathFlags(command *cobra.Command) {
	for _, name := range pathFlagNames {
		flag := command.Flag(name)
		if flag == nil {
			continue
		}
		// Every string is a valid value.
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			var paths []string
			for _, path := range list.GetSlice() {
				paths = append(paths, resolveParents(path))
			}
			_ = list.Replace(paths)
		} else if flag.Value.Type() == "string" {
			_ = flag.Value.Set(resolveParents(flag.Value.String()))
		}
	}
}

func resolveParents(path string) string {
	index := strings.LastIndex(path+"/", "/../")
	if index < 0 {
		return path
	}
	end := index + len("/..")
	prefix, err := filepath.EvalSymlinks(path[:end])
	if err != nil {
		return path // The command reports a path that does not exist.
	}
	return filepath.Join(prefix, path[end:])
}
