package yamlfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type settings struct {
	Values       []string
	Replacements map[string]string
}

func TestNullIsTextInListsAndKeys(t *testing.T) {
	decoded, err := Decode[settings](
		[]byte("---\nvalues: [Low, Null, High]\nreplacements: {NULL: Low, x: null}\n---\n"),
	)
	require.NoError(t, err)
	require.Equal(t, settings{[]string{"Low", "Null", "High"}, map[string]string{"NULL": "Low", "x": ""}}, decoded)
}

func TestNoContentIsIgnored(t *testing.T) {
	for content, expected := range map[string]string{"value: [a]": "field value not found", "values: [a]\n---\nvalues: [b]": "several documents"} {
		_, err := Decode[settings]([]byte(content))
		require.ErrorContains(t, err, expected)
	}
}
