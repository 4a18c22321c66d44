package filecache

import (
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

// A transfer may take any time, but is disconnected once a chunk takes longer than chunkTimeout.
const (
	chunkSize    = 1 << 20
	chunkTimeout = 30 * time.Second
)

// A transfer that its receiver does not read holds 288 KiB of its connection's buffers, so the members share a number
// of them, by the rule of quota.Pool.
const sharedTransferCount, minTransferCount = 1024, 8

// StartTransfer waits behind the earlier transfers of queueName, which identifies a member, and meanwhile sends interim
// responses with status. It precedes ServeFile and any queue that members share.
func (c *Cache) StartTransfer(
	writer http.ResponseWriter, request *http.Request, queueName string, status int,
) (finish func(), _ error) {
	slots := c.transferSlots.GetAccount(queueName)
	err := slots.AcquireWithProgress(request.Context(), 1, progressInterval, func() { reportProgress(writer, status) })
	if err != nil {
		return nil, err
	}
	return func() { slots.Release(1) }, nil
}

func reportProgress(writer http.ResponseWriter, status int) {
	// A wait can outlast the server's write timeout.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(chunkTimeout))
	writer.WriteHeader(status)
}

// ServeFile answers an HTTP request with the requested file. It returns an error only before
// it writes the response.
func (c *Cache) ServeFile(writer http.ResponseWriter, httpRequest *http.Request, request Request) error {
	controller := http.NewResponseController(writer)
	// Without interim responses, a client would take a slow load for a stall, and cause the same
	// load on another server. Unlike status 102, status 100 is skipped by every HTTP client.
	request.ReportProgress = func() { reportProgress(writer, http.StatusContinue) }
	file, release, err := c.Acquire(httpRequest.Context(), request)
	if err != nil {
		return err
	}
	defer release()
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Length", strconv.Itoa(len(file.Content)))
	writer.Header().Set(protocol.DigestHeader, file.Digest.String())
	for chunk := range slices.Chunk(file.Content, chunkSize) {
		// Setting a deadline fails only on a closed connection, on which the write fails too.
		_ = controller.SetWriteDeadline(time.Now().Add(chunkTimeout))
		if _, err := writer.Write(chunk); err != nil {
			break
		}
	}
	return nil
}

// ReadBody fills content from the body of a request, under the same timeouts as ServeFile.
func ReadBody(writer http.ResponseWriter, body io.Reader, content []byte) error {
	controller := http.NewResponseController(writer)
	for chunk := range slices.Chunk(content, chunkSize) {
		_ = controller.SetReadDeadline(time.Now().Add(chunkTimeout))
		if _, err := io.ReadFull(body, chunk); err != nil {
			return protocol.NewError(protocol.CodeUnavailable, "read a request body of %d bytes: %v", len(content), err)
		}
	}
	return controller.SetWriteDeadline(time.Now().Add(2 * chunkTimeout))
}
