package cli

import (
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
)

var pathFlagNames = []string{"output", "dir", "tiles", "profile", "checkpoint"}

// resolvePathFlags resolves each path up to its last "..", as the kernel does. filepath.Join would
// remove that element together with a symbolic link that precedes it.
func resolvePathFlags(command *cobra.Command) {
	for _, name := range pathFlagNames {
		flag := command.Flag(name)
		if flag == nil || flag.Value.Type() != "string" {
			continue
		}
		path := flag.Value.String()
		index := strings.LastIndex(path+"/", "/../")
		if index < 0 {
			continue
		}
		end := index + len("/..")
		// The command reports a path that does not exist.
		if prefix, err := filepath.EvalSymlinks(path[:end]); err == nil {
			_ = flag.Value.Set(filepath.Join(prefix, path[end:])) // Every string is valid.
		}
	}
}
