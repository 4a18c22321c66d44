package main

import (
	"errors"
	"io"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/npz"
	"cirrus.example/cirrus/internal/format/schema"
)

func newPoolClassifierCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "classifier",
		Short: "Download the publishers' vote on scans, as a small network",
		Long: "Write the network that labels the consensus view of scans to a NumPy archive. For pixels from 0 to 255,\n" +
			"  hidden = maximum(images.reshape(-1, 784) @ hidden_weight.T + hidden_bias, 0)\n" +
			"  logits = hidden @ output_weight.T + output_bias\n" +
			"and labels[logits.argmax(1)] is an index into the label's values.",
		Example:     "  cirrus pool classifier --profile reader --table scans --output vote.npz",
		Annotations: map[string]string{"view": string(client.ViewConsensus)},
	}
	selection := batchSelection{Selection: client.Selection{Kind: client.ViewConsensus}}
	command.Flags().StringVar(&selection.Table, "table", "", "table of scans")
	outputPath := command.Flags().String("output", "", "`FILE` to write (.npz)")
	cli.RequireFlags(command, "table", "output")
	runWithVersion(command, func(command *cobra.Command, _ *client.Client, version *client.Version) error {
		view, err := selection.openView(command, version)
		if err != nil {
			return err
		}
		classifier, err := view.GetClassifier(command.Context())
		if errors.Is(err, client.ErrInvalid) {
			return cli.NewUsageError("%v", err)
		} else if err != nil {
			return err
		}
		err = durable.WriteStream(
			*outputPath,
			func(output io.Writer) error { return writeClassifier(output, classifier) },
		)
		if err == nil {
			command.Printf("Wrote the classifier of %s to %s\n", version.GetCitation(), *outputPath)
		}
		return err
	})
	return command
}

func writeClassifier(output io.Writer, c *client.Classifier) error {
	hiddenCount, classCount := len(c.HiddenBiases), len(c.Labels)
	return npz.Write(output,
		npz.NewFloatArray("hidden_weight", c.HiddenWeights, hiddenCount, schema.ImageSize),
		npz.NewFloatArray("hidden_bias", c.HiddenBiases, hiddenCount),
		npz.NewFloatArray("output_weight", c.OutputWeights, classCount, hiddenCount),
		npz.NewFloatArray("output_bias", c.OutputBiases, classCount),
		npz.NewByteArray("labels", c.Labels, classCount),
	)
}
