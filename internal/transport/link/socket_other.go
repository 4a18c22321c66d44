//go:build !linux

package link

// GetState returns the zero state.
func (s Socket) GetState() SocketState { return SocketState{} }
