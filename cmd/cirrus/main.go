// Command cirrus runs and uses a synthetic data exchange.
package main

import (
	"os"
	"sync"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
)

// releaseVersion is set by the linker for a release archive.
var releaseVersion = "development"

// Each command's file adds it to one of these groups.
var (
	rootCommand = &cobra.Command{
		Use:     "cirrus",
		Version: releaseVersion,
		Short:   "Exchange differentially private synthetic data between hospitals",
		Example: "  cirrus demo",
	}
	clusterCommand = &cobra.Command{
		Use:     "cluster",
		Short:   "Run a whole alliance on this machine",
		Example: "  cirrus cluster up --dir alliance --sites 16",
	}
	allianceCommand = &cobra.Command{
		Use:     "alliance",
		Short:   "Operate the exchange: members, tables, caps and nodes",
		Example: "  cirrus alliance add-table --profile operator --schema labs.yaml",
	}
	siteCommand = &cobra.Command{
		Use:     "site",
		Short:   "Train, publish and validate at a hospital",
		Example: "  cirrus site publish --dir site --table labs",
	}
	poolCommand = &cobra.Command{
		Use:     "pool",
		Short:   "Browse and download versions of the pool",
		Example: "  cirrus pool pull --profile reader --table labs --output labs",
	}
	auditCommand = &cobra.Command{
		Use:     "audit",
		Short:   "Export and verify the ledger",
		Example: "  cirrus audit export --profile auditor --output ledger.jsonl",
	}
)

var assembleCommands = sync.OnceValue(func() *cobra.Command {
	rootCommand.AddCommand(clusterCommand, allianceCommand, siteCommand, poolCommand, auditCommand)
	addMonitoring(rootCommand)
	return rootCommand
})

func main() { os.Exit(cli.Execute(assembleCommands())) }
