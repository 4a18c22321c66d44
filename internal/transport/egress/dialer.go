package egress

import (
	"context"
	"errors"
	"net"
	"os"

	"cirrus.example/cirrus/internal/protocol"
)

// Dialer opens a TCP connection.
type Dialer = func(ctx context.Context, network, address string) (net.Conn, error)

// NewSiteDialer returns a dialer that obeys ModeEgressStopped of the site in directory. Each connection
// has its own Guard, so an open client connects again after 'cirrus site resume'.
func NewSiteDialer(directory string, dial Dialer) Dialer {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		guard, err := startConnectionGuard(directory)
		if errors.Is(err, os.ErrPermission) {
			return nil, protocol.NewError(
				protocol.CodeForbidden,
				"%v; every user of a site's profile needs read access to this file, to obey 'cirrus site stop-egress'",
				err,
			)
		} else if err != nil {
			return nil, err
		}
		connection, err := guard.dialConnection(ctx, dial, network, address)
		if err != nil {
			guard.Close()
			return nil, err
		}
		return guardOwner{connection, guard}, nil
	}
}

// startConnectionGuard only polls the mode if it cannot create the lock file, as in a read-only profile.
func startConnectionGuard(directory string) (*Guard, error) {
	guard, err := StartGuard(directory, ModeEgressStopped)
	if err != nil {
		if _, statError := os.Stat(newModeLock(directory, ModeEgressStopped).Path()); os.IsNotExist(statError) {
			return startGuard(directory, []Mode{ModeEgressStopped}, nil)
		}
	}
	return guard, err
}

// guardOwner is a connection that closes its guard.
type guardOwner struct {
	net.Conn
	guard *Guard
}

// Unwrap lets package link read and write the socket itself.
func (c guardOwner) Unwrap() net.Conn { return c.Conn }

func (c guardOwner) Close() error {
	defer c.guard.Close()
	return c.Conn.Close()
}
