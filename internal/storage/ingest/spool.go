package ingest

import (
	"errors"
	"io"
	"net/http"
	"os"

	"github.com/cespare/xxhash/v2"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/admission"
	"cirrus.example/cirrus/internal/transport/filecache"
)

// spoolChunkSize is the memory of an upload while its body goes to the disk.
const spoolChunkSize = 128 << 10

var errSpoolCorrupt = errors.New("the disk returned other bytes than were written")

// receiveBody returns size bytes of body in a buffer from package bufferpool.
func (s *Service) receiveBody(
	writer http.ResponseWriter, body io.Reader, size int, upload *admission.Upload,
) ([]byte, error) {
	if !upload.IsSpooled() {
		content := bufferpool.Get(size)
		return content, filecache.ReadBody(writer, body, content)
	}
	content, err := s.spoolBody(writer, body, size, upload.WaitForMemory)
	if err != nil {
		return nil, protocol.NewError(protocol.CodeUnavailable, "%s cannot spool the upload: %v", s.name, err)
	}
	return content, nil
}

// spoolBody takes memory only once the whole body is on the disk.
func (s *Service) spoolBody(
	writer http.ResponseWriter, body io.Reader, size int, waitForMemory func() error,
) (content []byte, err error) {
	file, err := os.CreateTemp(s.disk.GetDirectory(), "spool-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	// Without a name, the file does not outlive a crash.
	if err := os.Remove(file.Name()); err != nil {
		return nil, err
	}
	// The caller's digest would blame the site for a copy that the disk has corrupted.
	written := xxhash.New()
	buffer := make([]byte, spoolChunkSize)
	for offset := 0; offset < size; offset += spoolChunkSize {
		chunk := buffer[:min(spoolChunkSize, size-offset)]
		if err := filecache.ReadBody(writer, body, chunk); err != nil {
			return nil, err
		}
		if err := s.disk.CheckScratchSpace(); err != nil {
			return nil, err
		}
		if _, err := io.MultiWriter(file, written).Write(chunk); err != nil {
			return nil, err
		}
	}
	if err := waitForMemory(); err != nil {
		return nil, err
	}
	content = bufferpool.Get(size)
	if _, err = file.ReadAt(content, 0); err == nil && xxhash.Sum64(content) != written.Sum64() {
		err = errSpoolCorrupt
	}
	return content, err
}
