package gateway

import (
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
)

// serveWithLength collects the response of handler in a temporary file, and sends it with its length.
// HTTP/1.0 has no chunks, so an abort would otherwise look like the end of a listing.
func serveWithLength(handler sharingHandler, response *sharingResponse, request *http.Request) (err error) {
	file, err := os.CreateTemp("", "cirrus-listing-")
	if err != nil {
		return err
	}
	// An unlinked file cannot outlast a killed gateway. Windows removes only a closed file.
	isUnlinked := os.Remove(file.Name()) == nil
	defer func() {
		if err = errors.Join(err, file.Close()); !isUnlinked {
			err = errors.Join(err, os.Remove(file.Name()))
		}
	}()
	if err := handler(&sharingResponse{ResponseWriter: fileResponse{response, file}}, request); err != nil {
		return err
	}
	length, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	response.Header().Set("Content-Length", strconv.FormatInt(length, 10))
	_, err = io.Copy(response, io.NewSectionReader(file, 0, length))
	return err
}

// fileResponse writes the body of a response to file.
type fileResponse struct {
	http.ResponseWriter
	file *os.File
}

func (r fileResponse) Write(data []byte) (int, error) { return r.file.Write(data) }
