package coordinator

import (
	"log/slog"
	"net/http"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func (s *Server) serveBackup(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
	if err := s.replica.WaitForReadIndex(request.Context()); err != nil {
		return err
	}
	if err := s.replica.WriteBackup(
		request.Context(),
		rpc.NewStreamWriter(writer),
		s.exchangeKey.GetFoundingPoolID(),
	); err != nil {
		slog.Warn("a backup was interrupted", "error", err)
	}
	return nil
}
