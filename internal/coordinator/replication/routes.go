package replication

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// RegisterRoutes serves the peers and the archives, except for protocol.PollArchive.
// The router must admit every coordinator without
// consulting the replicated state, which may be old. The replica itself ignores removed members.
func (r *Replica) RegisterRoutes(router *rpc.Router) {
	router.HandleRoute(http.MethodPost, protocol.ReplicationStream, r.serveStream)
	rpc.Handle(router, protocol.Promise, r.servePromise)
	rpc.Handle(router, protocol.GetArchiveFrame, r.getArchiveFrame)
	router.HandleRoute(http.MethodGet, protocol.RelayedFramesRoute, r.serveRelayedFrames)
	router.HandleRoute(http.MethodGet, protocol.ArchiveSnapshotRoute, r.serveArchiveSnapshot)
	router.HandleRoute(http.MethodGet, protocol.ArchiveRoute, r.serveWholeLog)
}

func (r *Replica) serveStream(writer http.ResponseWriter, request *http.Request, peer protocol.Peer) error {
	controller := http.NewResponseController(writer)
	if err := controller.EnableFullDuplex(); err != nil {
		return err
	}
	writer.Header().Set("Connection", "close")
	interrupted := make(chan struct{})
	ctx, cancel := context.WithCancel(request.Context())
	context.AfterFunc(ctx, func() {
		_ = controller.SetReadDeadline(time.Now()) // It fails only on a closed connection.
		close(interrupted)
	})
	err := r.receiveFrames(writer, request, peer)
	cancel()
	<-interrupted
	slog.Debug("replication stream ended", "peer", peer.Name, "error", err)
	select {
	case r.events <- func() { r.node.ReportDisconnect(peer.Name) }:
	default:
	}
	return nil
}

func (r *Replica) receiveFrames(writer http.ResponseWriter, request *http.Request, peer protocol.Peer) error {
	ctx := request.Context()
	controller := http.NewResponseController(writer)
	body := bufio.NewReader(request.Body)
	answerPing := func() error {
		deadline := time.Now().Add(2 * streamTimeout)
		_, err := writer.Write([]byte{0})
		return errors.Join(
			err,
			controller.SetReadDeadline(deadline),
			controller.SetWriteDeadline(deadline),
			controller.Flush(),
			ctx.Err(),
		)
	}
	// The sender's pings are queued behind a large frame, so its progress is answered instead.
	reportProgress := func() error {
		select {
		case r.events <- func() { r.node.ReportProgress(peer.Name) }:
		default:
		}
		return answerPing()
	}
	for {
		message, err := readFrame(&frameProgressReader{reader: body, reportProgress: reportProgress})
		switch {
		case err != nil:
		case message == nil:
			err = answerPing()
		case message.From.Name != peer.Name:
			err = fmt.Errorf("%s sent a message as %.80q", peer.Name, message.From.Name)
		default:
			select {
			case r.events <- func() { r.node.Receive(message) }:
			default: // The node is blocked, and the protocol tolerates loss.
			}
		}
		if err != nil {
			return err
		}
	}
}
