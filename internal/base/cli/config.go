package cli

import (
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"cirrus.example/cirrus/internal/base/yamlfile"
)

func addGlobalFlags(root *cobra.Command) {
	root.PersistentFlags().String(
		"config",
		"",
		"YAML file that maps flag names to values; the command line overrides it",
	)
	root.PersistentFlags().String("log-format", "text", "text or json")
	root.PersistentFlags().String("log-level", "info", "debug, info, warn or error")
	// This runs before cobra checks required flags, so the file can supply them.
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if path := command.Flag("config").Value.String(); path != "" {
			if err := applyConfigFile(command, path); err != nil {
				return fmt.Errorf("--config %s: %w", path, err)
			}
		}
		resolvePathFlags(command)
		return configureLogging(command.Flag("log-format").Value.String(), command.Flag("log-level").Value.String())
	}
}

func applyConfigFile(command *cobra.Command, path string) error {
	document, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	settings, err := yamlfile.Decode[map[string]yaml.Node](document)
	if err != nil {
		return err
	}
	for name, setting := range settings {
		if command.Flags().Changed(name) {
			continue
		}
		values := []*yaml.Node{&setting}
		if setting.Kind == yaml.SequenceNode {
			values = setting.Content
		}
		for _, value := range values {
			if value.Kind != yaml.ScalarNode {
				return fmt.Errorf("line %d: %s must be a scalar or a list of scalars", value.Line, name)
			}
			if err := command.Flags().Set(name, value.Value); err != nil {
				return fmt.Errorf("line %d: %w", value.Line, err)
			}
		}
	}
	return nil
}

func configureLogging(format, levelName string) error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return fmt.Errorf("--log-level: %w", err)
	}
	switch options := (&slog.HandlerOptions{Level: level}); format {
	case "text":
		slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, options)))
	default:
		return fmt.Errorf("--log-format is %q; expected text or json", format)
	}
	return nil
}
