//go:build !linux || race

package link

import "net"

func withDirectCalls(connection net.Conn) net.Conn { return connection }
