package directio

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusedDirectTransferIsRepeatedBuffered(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "segment"))
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	expected := []byte("unaligned")
	actual := make([]byte, 9)
	setDirectIO(file, true)
	if _, err := file.WriteAt(expected, 1); err == nil {
		t.Skip("this file system requires no alignment")
	}
	_, writeError := File{file}.WriteAt(expected, 1)
	setDirectIO(file, true)
	_, readError := File{file}.ReadAt(actual, 1)
	require.NoError(t, errors.Join(writeError, readError))
	require.Equal(t, expected, actual)
}

func TestCopyKeepsContentOfAnySize(t *testing.T) {
	content := make([]byte, copyBufferSize+2*BlockSize+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, size := range []int{0, 1, BlockSize, BlockSize + 1, copyBufferSize, len(content)} {
		file, err := os.Create(filepath.Join(t.TempDir(), "object"))
		require.NoError(t, err)
		copyError := Copy(file, io.NewSectionReader(bytes.NewReader(content), 0, int64(size)))
		actual, err := os.ReadFile(file.Name())
		require.NoError(t, errors.Join(copyError, err))
		require.True(t, bytes.Equal(content[:size], actual), "size %d", size)
		require.Error(t, Copy(file, io.NewSectionReader(bytes.NewReader(content[:size]), 0, int64(size+1))))
		require.NoError(t, file.Close())
	}
}
