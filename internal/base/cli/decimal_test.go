package cli

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestZeroPaddedIntegerFlagsAreDecimal(t *testing.T) {
	for text, expected := range map[string]int{
		"012": 12, "0000000120": 120, "+09": 9, "0": 0, "000": 0, "100": 100, "0_10": 10, "1_0": 10, "0x10": 16,
	} {
		root := &cobra.Command{Use: "program"}
		child := &cobra.Command{Use: "run", RunE: func(*cobra.Command, []string) error { return nil }}
		root.AddCommand(child)
		inherited := root.PersistentFlags().Int("inherited", 1, "")
		version := child.Flags().Int64("version", 1, "")
		count := child.Flags().Uint8("count", 1, "")
		name := child.Flags().String("name", "", "")
		unsigned := text
		if text == "+09" {
			unsigned = "09"
		}
		root.SetArgs([]string{"run", "--inherited", text, "--version", text, "--count", unsigned, "--name", text})
		require.Zero(t, Execute(root), text)
		require.Equal(t, []int{expected, expected, expected}, []int{*inherited, int(*version), int(*count)}, text)
		require.Equal(t, text, *name)
	}
}
