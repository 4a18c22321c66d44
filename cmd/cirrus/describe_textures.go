package main

import (
	"encoding/csv"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/numeric/texture"
	"cirrus.example/cirrus/internal/site/records/imagefile"
)

func newDescribeTexturesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "describe-textures FILE...",
		Short: "Compute the descriptors of real images, to apply a model of a texture table",
		Long: "Print a CSV row for each PNG, JPEG or DICOM file: its path, and the descriptors that a site would compute.\n" +
			"It needs no profile, and sends nothing.",
		Example: "  cirrus describe-textures --channels 3 tiles/*.png > descriptors.csv",
		Args:    cobra.MinimumNArgs(1),
	}
	name := command.Flags().String("name", "image", "name of the texture in the table's schema")
	channelCount := command.Flags().Int("channels", 0, "channels of that texture: 1 for gray or 3 for color")
	cli.RequireFlags(command, "channels")
	command.RunE = func(command *cobra.Command, paths []string) error {
		t, err := schema.NewTexture(*name, *channelCount)
		if err != nil {
			return cli.NewUsageError("--%v", err)
		}
		rows := [][]string{{"path"}}
		for _, column := range t.Columns {
			rows[0] = append(rows[0], column.Name)
		}
		for _, path := range paths {
			image, err := imagefile.Load(path, t.ChannelCount)
			if err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			row := []string{path}
			for _, value := range texture.Describe(t, image.Pixels)[0] {
				row = append(row, strconv.FormatFloat(value, 'g', -1, 32))
			}
			rows = append(rows, row)
		}
		return csv.NewWriter(command.OutOrStdout()).WriteAll(rows)
	}
	return command
}
