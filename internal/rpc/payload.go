package rpc

import (
	"encoding/binary"
	"io"

	"cirrus.example/cirrus/internal/codec"
)

// SendWithPayload is Send, followed by payload without a copy. The message must give its size.
func (s *Stream) SendWithPayload(message any, payload []byte) error {
	encoded := codec.Marshal(message)
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	// Filling the first TLS record lets the connection coalesce it with the others.
	s.writeBuffer = append(binary.BigEndian.AppendUint32(s.writeBuffer[:0], uint32(len(encoded))), encoded...)
	headSize := min(len(payload), max(0, fullRecordSize-len(s.writeBuffer)))
	s.writeBuffer = append(s.writeBuffer, payload[:headSize]...)
	if _, err := s.connection.Write(s.writeBuffer); err != nil {
		return err
	}
	_, err := s.connection.Write(payload[headSize:])
	return err
}

// ReceivePayload fills payload with the bytes that follow the frame which Receive last returned.
func (s *Stream) ReceivePayload(payload []byte) error {
	_, err := io.ReadFull(s.reader, payload)
	return err
}
