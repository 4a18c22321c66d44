package npz

import (
	"archive/zip"
	"bytes"
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArraysHaveTheBytesOfNumPy(t *testing.T) {
	var output bytes.Buffer
	require.NoError(t, Write(&output, NewByteArray("a", []byte{1, 2}, 2), NewFloatArray("b", []float32{1, -2}, 1, 2)))
	archive, err := zip.NewReader(bytes.NewReader(output.Bytes()), int64(output.Len()))
	require.NoError(t, err)
	for name, parts := range map[string][2]string{
		"a.npy": {"{'descr': '|u1', 'fortran_order': False, 'shape': (2,), }", "\x01\x02"},
		"b.npy": {"{'descr': '<f4', 'fortran_order': False, 'shape': (1, 2), }", "\x00\x00\x80\x3f\x00\x00\x00\xc0"},
	} {
		content, err := fs.ReadFile(archive, name)
		require.NoError(t, err)
		header := "\x93NUMPY\x01\x00v\x00" + parts[0]
		require.Equal(t, header+strings.Repeat(" ", 127-len(header))+"\n"+parts[1], string(content))
	}
}
