package rpc

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/egress"
	"cirrus.example/cirrus/internal/transport/pki"
)

const (
	// fullRecordSize is the payload of the largest TLS record. More data usually follows one.
	fullRecordSize = 16 << 10
	coalescedSize  = 256 << 10
	// flushDelay applies only if a message ends with a full record.
	flushDelay = time.Millisecond
)

var coalescingBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, coalescedSize+2*fullRecordSize)) }}

// coalescingConnection sends consecutive full TLS records with one system call, where crypto/tls
// alone makes one for each. A shorter record is sent at once. An idle connection holds no buffer.
type coalescingConnection struct {
	net.Conn
	stopClosing atomic.Pointer[func() bool]

	mutex      sync.Mutex
	pending    *[]byte
	flushTimer *time.Timer
	// writeError is permanent, as it is for a TLS connection.
	writeError error
}

func (c *coalescingConnection) Write(record []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.writeError != nil:
		return 0, c.writeError
	case c.pending == nil && len(record) < fullRecordSize:
		return c.Conn.Write(record)
	case c.pending == nil:
		c.pending = coalescingBuffers.Get().(*[]byte)
		c.flushTimer = time.AfterFunc(flushDelay, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.flushPending()
		})
	}
	*c.pending = append(*c.pending, record...)
	if len(record) < fullRecordSize || len(*c.pending) >= coalescedSize {
		c.flushPending()
	}
	return len(record), c.writeError
}

func (c *coalescingConnection) flushPending() {
	if c.pending == nil {
		return
	}
	c.flushTimer.Stop()
	_, c.writeError = c.Conn.Write(*c.pending)
	*c.pending = (*c.pending)[:0]
	coalescingBuffers.Put(c.pending)
	c.pending = nil
}

// CloseAfter implements pki.BoundConnection. It is called at most once.
func (c *coalescingConnection) CloseAfter(period context.Context) {
	// Whoever uses the connection gets the error, and reconnects.
	c.stopClosing.Store(new(context.AfterFunc(period, func() { _ = c.Conn.Close() })))
}

func (c *coalescingConnection) Close() error {
	if stop := c.stopClosing.Load(); stop != nil {
		(*stop)()
	}
	return c.Conn.Close()
}

type coalescingListener struct{ net.Listener }

// Accept discards the connections that their clients closed in the kernel's queue. Their handshakes would
// delay the later ones until those time out too, so that a starved server would complete none.
func (l coalescingListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		raw, _ := connection.(syscall.Conn)
		if !(Socket{raw}).GetState().IsClosedByPeer {
			return &coalescingConnection{Conn: connection}, nil
		}
		_ = connection.Close() // Nothing was read or sent.
	}
}

// DialConnection is the default of pki.Identity.DialConnection. For a site, the default also obeys its mode.
func DialConnection(ctx context.Context, network, address string) (net.Conn, error) {
	return (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
}

// dialCoalescing returns a connection that is closed when the trust period of identity ends.
func dialCoalescing(ctx context.Context, network, address string, identity *pki.Identity) (net.Conn, error) {
	dial := DialConnection
	if identity.DialConnection != nil {
		dial = identity.DialConnection
	} else if identity.Role == protocol.RoleSite {
		dial = egress.NewSiteDialer(identity.Directory, dial)
	}
	connection, err := dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	coalescing := &coalescingConnection{Conn: connection}
	coalescing.CloseAfter(identity.GetTrustPeriod())
	return coalescing, nil
}
