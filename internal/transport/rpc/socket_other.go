//go:build !linux

package rpc

// GetState returns the zero state.
func (s Socket) GetState() SocketState { return SocketState{} }
