// Package netfault partitions, delays and throttles real TCP connections without privileges.
//
// Each process dials through its own HTTP CONNECT proxy, so both ends of every connection are
// known. A proxy forwards only to the addresses of the network's own hosts.
package netfault

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// Network is a set of hosts.
type Network struct {
	ctx            context.Context
	cancel         context.CancelFunc
	hostsByAddress sync.Map
}

// NewNetwork returns a network without hosts.
func NewNetwork() *Network {
	network := new(Network)
	network.ctx, network.cancel = context.WithCancel(context.Background())
	return network
}

// Close stops every proxy and closes its connections.
func (n *Network) Close() { n.cancel() }

// AddDestination lets the proxies forward to host, which listens at address.
func (n *Network) AddDestination(address string, host *Host) { n.hostsByAddress.Store(address, host) }

// StartProxy returns the URL of a new proxy for the outbound connections of source.
func (n *Network) StartProxy(source *Host) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	server := &http.Server{
		ReadHeaderTimeout: time.Minute,
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			n.serveTunnel(writer, request, source)
		}),
	}
	go func() { _ = server.Serve(listener) }()
	context.AfterFunc(n.ctx, func() { _ = server.Close() })
	return "http://" + listener.Addr().String(), nil
}

func (n *Network) serveTunnel(writer http.ResponseWriter, request *http.Request, source *Host) {
	value, _ := n.hostsByAddress.Load(request.Host)
	destination, isKnown := value.(*Host)
	if request.Method != http.MethodConnect || !isKnown {
		http.Error(writer, "only CONNECT to a node of this cluster is allowed", http.StatusForbidden)
		return
	}
	if waitForRoute(request.Context(), source, destination) != nil {
		return
	}
	server, err := net.Dial("tcp", request.Host)
	if err != nil {
		time.Sleep(source.getDelay(destination) + destination.getDelay(source)) // The reset.
		http.Error(writer, err.Error(), http.StatusBadGateway)
		return
	}
	ctx, closeTunnel := context.WithCancel(n.ctx)
	defer closeTunnel()
	context.AfterFunc(ctx, func() { _ = server.Close() })
	// The client sends nothing before the response, so the discarded read buffer is empty.
	client, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = client.Close() })
	time.Sleep(source.getDelay(destination) + destination.getDelay(source)) // The TCP handshake.
	if _, err := io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n"); err != nil {
		return
	}
	go func() {
		forwardStream(ctx, server, client, source, destination)
		closeTunnel() // HTTP clients do not half-close, and a paused server would keep the tunnel open.
	}()
	forwardStream(ctx, client, server, destination, source)
}
