package ingest

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/filestore"
)

// corruptingReader changes the first byte of each spool file in directory, and is empty.
type corruptingReader struct{ directory string }

func (r corruptingReader) Read([]byte) (int, error) {
	descriptors, _ := filepath.Glob("/proc/self/fd/*")
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink(descriptor); strings.HasPrefix(target, filepath.Join(r.directory, "spool-")) {
			if file, err := os.OpenFile(descriptor, os.O_WRONLY, 0); err == nil {
				_, _ = file.WriteString("x")
				_ = file.Close()
			}
		}
	}
	return 0, io.EOF
}

type writerWithoutDeadline struct{ http.ResponseWriter }

func (writerWithoutDeadline) SetReadDeadline(time.Time) error  { return nil }
func (writerWithoutDeadline) SetWriteDeadline(time.Time) error { return nil }

func TestCorruptSpoolFileIsRefused(t *testing.T) {
	directory, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	disk, err := filestore.OpenDisk(directory, 1<<20, func(protocol.Attempt) {})
	require.NoError(t, err)
	t.Cleanup(func() { _ = disk.Close() })
	chunk := strings.Repeat("r", spoolChunkSize)
	body := io.MultiReader(strings.NewReader(chunk), corruptingReader{directory}, strings.NewReader(chunk))
	waitForMemory := func() error { return nil }
	_, err = (&Service{disk: disk}).spoolBody(writerWithoutDeadline{}, body, 2*spoolChunkSize, waitForMemory)
	require.ErrorIs(t, err, errSpoolCorrupt)
}
