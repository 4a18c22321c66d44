package ingest

import (
	"errors"
	"io"
	"net/http"
	"os"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/admission"
	"cirrus.example/cirrus/internal/transport/filecache"
)

// spoolChunkSize is the memory of an upload while its body goes to the disk.
const spoolChunkSize = 128 << 10

// receiveBody returns size bytes of body in a buffer from package bufferpool.
func (s *Service) receiveBody(
	writer http.ResponseWriter, body io.Reader, size int, upload *admission.Upload,
) ([]byte, error) {
	if !upload.IsSpooled() {
		content := bufferpool.Get(size)
		return content, filecache.ReadBody(writer, body, content)
	}
	content, err := s.spoolBody(writer, body, size, upload)
	if err != nil {
		return nil, protocol.NewError(protocol.CodeUnavailable, "%s cannot spool the upload: %v", s.name, err)
	}
	return content, nil
}

// spoolBody takes memory only once the whole body is on the disk.
func (s *Service) spoolBody(
	writer http.ResponseWriter, body io.Reader, size int, upload *admission.Upload,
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
	buffer := make([]byte, spoolChunkSize)
	for offset := 0; offset < size; offset += spoolChunkSize {
		chunk := buffer[:min(spoolChunkSize, size-offset)]
		if err := filecache.ReadBody(writer, body, chunk); err != nil {
			return nil, err
		}
		if err := s.disk.CheckScratchSpace(); err != nil {
			return nil, err
		}
		if _, err := file.Write(chunk); err != nil {
			return nil, err
		}
	}
	if err := upload.WaitForMemory(); err != nil {
		return nil, err
	}
	content = bufferpool.Get(size)
	_, err = file.ReadAt(content, 0)
	return content, err
}
