package rpctest

import (
	"io"
	"net"
	"net/http"
)

// ServeTunnel answers a CONNECT request with a tunnel to address, and returns when either end closes it.
// copyResponses is io.Copy, or a replacement that delays the server's bytes.
func ServeTunnel(writer http.ResponseWriter, address string, copyResponses func(io.Writer, io.Reader) (int64, error)) {
	server, err := net.Dial("tcp", address)
	if err != nil {
		writer.WriteHeader(http.StatusBadGateway)
		return
	}
	defer func() { _ = server.Close() }()
	client, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer func() { _ = client.Close() }()
	// Each end observes an error of the tunnel as a closed connection.
	_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
	go func() {
		_, _ = io.Copy(server, client)
		_ = server.Close()
	}()
	_, _ = copyResponses(client, server)
}
