package schema

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func parseScanSchema(tableSettings, imageSettings, labelSettings string) (*Schema, error) {
	return Parse(fmt.Appendf(nil, `{name: t, kind: scan, one_row_per_patient: true, label: y, columns: [
		{name: x, type: image, height: 28, width: 28, %s}, {name: y, type: category, values: [a, b], %s}], %s}`,
		imageSettings, labelSettings, tableSettings))
}

func TestEncodingIsSetOnTheTableOrItsImage(t *testing.T) {
	onTable, err := parseScanSchema("encoding: raw", "", "")
	require.NoError(t, err)
	onImage, err := parseScanSchema("", "encoding: raw", "")
	require.NoError(t, err)
	require.Equal(t, onImage.Digest(), onTable.Digest())
	require.False(t, MustParse(onTable.Document()).ResolveEncoding(EncodingCompact).HasCompactImages())
	for expected, settings := range map[string][3]string{
		`encoding is "jpeg"`:  {"encoding: jpeg"},
		"only once":           {"encoding: raw", "encoding: compact"},
		"requires type image": {2: "encoding: raw"},
	} {
		_, err := parseScanSchema(settings[0], settings[1], settings[2])
		require.ErrorContains(t, err, expected)
	}
}
