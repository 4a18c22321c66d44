package localcluster

import (
	"context"
	"errors"
	"net"
)

// reserveAddress fails if any socket has address, even one in TIME_WAIT, and otherwise leaves such a socket on it.
// Until that expires, no other cluster chooses the port. A node can bind it, because Go's listeners set SO_REUSEADDR.
func reserveAddress(address string) error {
	probe, err := (&net.ListenConfig{Control: disableAddressReuse}).Listen(context.Background(), "tcp", address)
	if err != nil {
		return err
	}
	if err := probe.Close(); err != nil {
		return err
	}
	// Linux allows the node's bind only if the socket in TIME_WAIT has SO_REUSEADDR too.
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	client, err := net.Dial("tcp", address)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	server, err := listener.Accept()
	if err == nil {
		err = server.Close() // The side that closes first enters TIME_WAIT.
	}
	return errors.Join(err, client.Close(), listener.Close())
}
