//go:build !race

package link

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// directConnection reads and writes without telling the scheduler, which a non-blocking socket does not need.
// Package syscall would wake the runtime's monitor thread for each message to an idle process, and that thread then
// polls while the process works. See journal/streams.md. The race detector needs package syscall's annotations.
type directConnection struct {
	net.Conn
	raw syscall.RawConn
}

// withDirectCalls leaves a connection alone unless it is a TCP socket, or a wrapper that only changes its Close.
func withDirectCalls(connection net.Conn) net.Conn {
	inner := connection
	for wrapper, isWrapper := inner.(transparentWrapper); isWrapper; wrapper, isWrapper = inner.(transparentWrapper) {
		inner = wrapper.Unwrap()
	}
	if socket, isSocket := inner.(*net.TCPConn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			return directConnection{connection, raw}
		}
	}
	return connection
}

type transparentWrapper interface{ Unwrap() net.Conn }

func (c directConnection) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

func (c directConnection) Read(buffer []byte) (size int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = c.raw.Read(func(descriptor uintptr) bool {
		size, errno = transfer(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	if err == nil && errno == 0 && size == 0 {
		return 0, io.EOF
	}
	return size, c.describeError("read", errno, err)
}

func (c directConnection) Write(data []byte) (totalSize int, err error) {
	var errno syscall.Errno
	err = c.raw.Write(func(descriptor uintptr) bool {
		for errno = 0; errno == 0 && totalSize < len(data); {
			var size int
			size, errno = transfer(syscall.SYS_WRITE, descriptor, data[totalSize:])
			totalSize += size
		}
		return errno != syscall.EAGAIN
	})
	return totalSize, c.describeError("write", errno, err)
}

func transfer(trap, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		size, _, errno := syscall.RawSyscall(
			trap,
			descriptor,
			uintptr(unsafe.Pointer(&buffer[0])),
			uintptr(len(buffer)),
		)
		if errno == 0 {
			return int(size), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

// describeError returns what net.TCPConn would. waitError is that of syscall.RawConn.
func (c directConnection) describeError(operation string, errno syscall.Errno, waitError error) error {
	cause := waitError
	if wrapped, isWrapped := waitError.(*net.OpError); isWrapped {
		cause = wrapped.Err
	} else if waitError == nil && errno == 0 {
		return nil
	} else if waitError == nil {
		cause = os.NewSyscallError(operation, errno)
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}
