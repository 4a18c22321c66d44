// Package link makes and accepts the TLS connections of the exchange, directly or through a proxy. It bounds their
// number, and coalesces their writes.
package link

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// fullRecordSize is the payload of the largest TLS record. More data usually follows one.
	fullRecordSize = 16 << 10
	// firstRecordSize fits in one record even while crypto/tls still sizes them for one TCP segment.
	firstRecordSize = 1 << 10
	coalescedSize   = 256 << 10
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
	// isCorked holds back every record, and needs no timer.
	isCorked bool
	// writeError is permanent, as it is for a TLS connection.
	writeError error
}

func (c *coalescingConnection) Write(record []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isLast := !c.isCorked && len(record) < fullRecordSize
	switch {
	case c.writeError != nil:
		return 0, c.writeError
	case c.pending == nil && isLast:
		return c.Conn.Write(record)
	case c.pending == nil:
		c.pending = coalescingBuffers.Get().(*[]byte)
		if !c.isCorked {
			c.flushTimer = time.AfterFunc(flushDelay, func() {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				c.flushPending()
			})
		}
	}
	*c.pending = append(*c.pending, record...)
	if isLast || len(*c.pending) > coalescedSize+fullRecordSize/2 {
		c.flushPending()
	}
	return len(record), c.writeError
}

func (c *coalescingConnection) flushPending() {
	if c.pending == nil {
		return
	}
	if c.flushTimer != nil {
		c.flushTimer.Stop()
		c.flushTimer = nil
	}
	_, c.writeError = c.Conn.Write(*c.pending)
	*c.pending = (*c.pending)[:0]
	coalescingBuffers.Put(c.pending)
	c.pending = nil
}

// setCork flushes when it removes the cork.
func (c *coalescingConnection) setCork(isCorked bool) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCorked = isCorked
	if !isCorked {
		c.flushPending()
	}
	return c.writeError
}

// WriteAll sends parts with as few system calls as their size allows, and starts no timer. Calls must not overlap.
func WriteAll(connection net.Conn, parts ...[]byte) (err error) {
	if coalescing, isCoalescing := removeTLS(connection).(*coalescingConnection); isCoalescing &&
		(len(parts) > 1 || len(parts[0]) > firstRecordSize) {
		_ = coalescing.setCork(true) // The write fails too.
		defer func() { err = errors.Join(err, coalescing.setCork(false)) }()
	}
	for _, part := range parts {
		if _, err := connection.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// Abort closes connection without the TLS alert, which a blocked write would delay.
func Abort(connection net.Conn) {
	_ = removeTLS(connection).Close() // It fails only if the connection is already closed.
}

func removeTLS(connection net.Conn) net.Conn {
	if encrypted, isEncrypted := connection.(*tls.Conn); isEncrypted {
		return encrypted.NetConn()
	}
	return connection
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

// plainListener must not coalesce: Close discards pending bytes, and only TLS sends a short record before it.
type plainListener struct{ net.Listener }

func (l plainListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return withDirectCalls(connection), nil
}

type coalescingListener struct{ net.Listener }

// NewListener returns a listener of TLS connections, or of plain ones if config is nil.
func NewListener(listener net.Listener, config *tls.Config) net.Listener {
	if config == nil {
		return plainListener{listener}
	}
	return tls.NewListener(coalescingListener{listener}, config)
}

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
			return &coalescingConnection{Conn: withDirectCalls(connection)}, nil
		}
		_ = connection.Close() // Nothing was read or sent.
	}
}
