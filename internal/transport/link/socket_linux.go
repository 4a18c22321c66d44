package link

import (
	"time"

	"golang.org/x/sys/unix"
)

// GetState reads the kernel's TCP statistics.
func (s Socket) GetState() (state SocketState) {
	if s.connection == nil {
		return state
	}
	raw, err := s.connection.SyscallConn()
	if err != nil {
		return state
	}
	// Control fails only on a closed socket.
	_ = raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			state = SocketState{
				info.Unacked > 1 || info.Notsent_bytes > 0,
				time.Duration(info.Min_rtt) * time.Microsecond,
				info.State == unix.BPF_TCP_CLOSE_WAIT || info.State == unix.BPF_TCP_CLOSE,
			}
		}
	})
	return state
}
