package rpctest

import (
	"net/http"
	"slices"
	"strconv"
	"time"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// WriteSlowResponse sends response one byte at a time, over at least duration.
func WriteSlowResponse(writer http.ResponseWriter, request *http.Request, response any, duration time.Duration) {
	body := codec.Marshal(response)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	for part := range slices.Chunk(body, 1) {
		if rpc.Sleep(request.Context(), duration/time.Duration(len(body))) != nil {
			return
		}
		// A failure also ends the request's context.
		_, _ = writer.Write(part)
		_ = http.NewResponseController(writer).Flush()
	}
}
