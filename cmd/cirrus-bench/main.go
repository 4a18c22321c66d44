// Command cirrus-bench applies load, faults and dishonest sites to Cirrus. It is separate from
// cirrus so that no attack code ships to hospitals.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
)

// Each command's file adds it to rootCommand.
var rootCommand = &cobra.Command{
	Use:     "cirrus-bench",
	Short:   "Measure Cirrus under load, faults and dishonest sites",
	Example: "  cirrus-bench run --workload workloads/smoke.json --output out/smoke",
}

func main() { os.Exit(cli.Execute(rootCommand)) }
