package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/bench/load/runner"
)

func newRunReadersCommand() *cobra.Command {
	return &cobra.Command{
		Use:    runner.ReaderCommand,
		Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			var task runner.ReaderTask
			if err := json.NewDecoder(command.InOrStdin()).Decode(&task); err != nil {
				return err
			}
			return runner.RunReaders(command.Context(), task)
		},
	}
}
