// Command cirrus-bench applies load, faults and dishonest sites to Cirrus. It is separate from
// cirrus so that no attack code ships to hospitals.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
)

func main() { os.Exit(cli.Execute(newRootCommand())) }

func newRootCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "cirrus-bench",
		Short:   "Measure Cirrus under load, faults and dishonest sites",
		Example: "  cirrus-bench run --workload workloads/smoke.json --output out/smoke",
	}
	command.AddCommand(
		newAttackCommand(),
		newCheckCommand(),
		newVerifyCommand(),
		newConsensusCommand(),
		newGenerateCommand(),
		newHistoryCommand(),
		newHostCommand(),
		newPreloadCommand(),
		newRunCommand(),
		newRunReadersCommand(),
		newScanViewCommand(),
		newScreenCommand(),
	)
	return command
}
