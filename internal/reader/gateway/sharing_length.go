package gateway

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
)

// maxBufferedSize is the part of a response that stays in memory, so that only a large listing needs TMPDIR.
const maxBufferedSize = 1 << 20

// serveWithLength collects the response of handler, and sends it with its length.
// HTTP/1.0 has no chunks, so an abort would otherwise look like the end of a listing.
func serveWithLength(handler sharingHandler, response *sharingResponse, request *http.Request) (err error) {
	collected := &bufferedResponse{ResponseWriter: response}
	defer func() { err = errors.Join(err, collected.removeFile()) }()
	if err := handler(&sharingResponse{ResponseWriter: collected}, request); err != nil {
		return err
	}
	response.Header().Set("Content-Length", strconv.FormatInt(int64(collected.prefix.Len())+collected.fileSize, 10))
	if _, err = collected.prefix.WriteTo(response); err == nil && collected.file != nil {
		_, err = io.Copy(response, io.NewSectionReader(collected.file, 0, collected.fileSize))
	}
	return err
}

// bufferedResponse keeps the start of a body in prefix, and the rest in a temporary file.
type bufferedResponse struct {
	http.ResponseWriter
	prefix     bytes.Buffer
	file       *os.File
	fileSize   int64
	isUnlinked bool
}

func (r *bufferedResponse) Write(data []byte) (size int, err error) {
	if r.prefix.Len() < maxBufferedSize {
		return r.prefix.Write(data)
	}
	if r.file == nil {
		if r.file, err = os.CreateTemp("", "cirrus-listing-"); err != nil {
			return 0, err
		}
		// An unlinked file cannot outlast a killed gateway. Windows removes only a closed file.
		r.isUnlinked = os.Remove(r.file.Name()) == nil
	}
	size, err = r.file.Write(data)
	r.fileSize += int64(size)
	return size, err
}

func (r *bufferedResponse) removeFile() error {
	if r.file == nil {
		return nil
	}
	if err := r.file.Close(); err != nil || r.isUnlinked {
		return err
	}
	return os.Remove(r.file.Name())
}
