package main

import (
	"log"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/demo"
	"cirrus.example/cirrus/internal/base/cli"
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Publish, screen and train on a temporary cluster of simulated hospitals",
		Long: "Start a local cluster of real processes, publish synthetic batches, reject a poisoned one,\n" +
			"survive the leader's death, train a model on a pinned version, and remove the cluster.",
		Example: "  cirrus demo",
		RunE:    runDemo,
	}
	cli.AddJSONFlag(command)
	return command
}

func runDemo(command *cobra.Command, _ []string) error {
	start := time.Now()
	output := command.OutOrStdout()
	if isJSON, _ := command.Flags().GetBool("json"); isJSON {
		output = command.ErrOrStderr()
	}
	result, err := demo.Run(command.Context(), log.New(output, "", 0).Printf)
	if err != nil {
		return err
	}
	return cli.PrintReport(command, result, func(text *cli.Text) {
		text.AddLine(
			"\nFinished in %.0f s. To try your own data, see 'cirrus cluster up --help'.",
			time.Since(start).Seconds(),
		)
	})
}
