package replication

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// The receiver answers each ping with one byte. A stream without answers is replaced, because
	// TCP's own backoff would keep it silent long after a partition has healed.
	pingInterval   = 480 * time.Millisecond
	streamTimeout  = 3 * time.Second
	reconnectDelay = 20 * time.Millisecond

	// progressInterval is well below the time after which a follower forgets its leader.
	progressInterval = 240 * time.Millisecond

	sendQueueLength = 1024
)

// transport keeps one stream to each peer, and writes messages without waiting for replies.
type transport struct {
	client *rpc.Client
	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup

	mutex  sync.Mutex
	queues map[protocol.Node]chan *core.Message
}

func newTransport(client *rpc.Client) *transport {
	ctx, cancel := context.WithCancel(context.Background())
	return &transport{client: client, ctx: ctx, cancel: cancel, queues: map[protocol.Node]chan *core.Message{}}
}

func (t *transport) close() {
	t.cancel()
	t.group.Wait()
}

// sendMessage queues message, or drops it if the peer's queue is full.
func (t *transport) sendMessage(receiver protocol.Node, message *core.Message) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.queues[receiver]
	if queue == nil {
		queue = make(chan *core.Message, sendQueueLength)
		t.queues[receiver] = queue
		t.group.Go(func() { t.serveQueue(receiver, queue) })
	}
	select {
	case queue <- message:
	default:
	}
}

// serveQueue connects whenever there is a message, so an address that is no longer used is not dialed.
func (t *transport) serveQueue(receiver protocol.Node, queue <-chan *core.Message) {
	for {
		select {
		case <-t.ctx.Done():
			return
		case first := <-queue:
			err := t.streamMessages(receiver, first, queue)
			slog.Debug("replication stream ended", "receiver", receiver, "error", err)
		}
		for range len(queue) {
			<-queue
		}
		_ = rpc.Sleep(t.ctx, reconnectDelay) // The select above handles cancellation.
	}
}

func (t *transport) streamMessages(receiver protocol.Node, first *core.Message, queue <-chan *core.Message) error {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	timeout := time.AfterFunc(streamTimeout, cancel)
	defer timeout.Stop()
	body := &frameSource{ctx: ctx, first: first, queue: queue}
	defer body.stop(cancel)
	client := t.client.ForNode(receiver.Name)
	response, err := client.Send(ctx, http.MethodPost, receiver.Address, protocol.ReplicationStream.Path, nil, body)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	for answers := make([]byte, 16); err == nil; _, err = response.Body.Read(answers) {
		if !client.IsMisdirected(response) {
			timeout.Reset(streamTimeout)
		}
	}
	return err
}

// frameSource is a request body that the connection's own goroutine takes from the queue, since net/http copies a
// body with io.Copy. A pipe would cost each message two more hand-offs.
type frameSource struct {
	ctx   context.Context
	first *core.Message
	queue <-chan *core.Message
	// mutex is held while the queue is read.
	mutex sync.Mutex
}

func (s *frameSource) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

func (s *frameSource) WriteTo(writer io.Writer) (int64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return 0, writeFrames(s.ctx, writer, s.first, s.queue)
}

// stop returns once the queue is no longer read.
func (s *frameSource) stop(cancel func()) {
	cancel()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue = nil
}

// writeFrames writes until it fails. Messages that are queued together share one write.
func writeFrames(ctx context.Context, writer io.Writer, first *core.Message, queue <-chan *core.Message) error {
	pings := time.NewTimer(tick.GetDelay(pingInterval))
	defer pings.Stop()
	buffer, err := appendFrame(nil, first)
	for err == nil {
		if len(queue) == 0 || len(buffer) >= chunkSize {
			if _, err := writer.Write(buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-pings.C:
			pings.Reset(tick.GetDelay(pingInterval))
			buffer = append(buffer, make([]byte, frameHeaderSize)...)
		case message := <-queue:
			buffer, err = appendFrame(buffer, message)
		}
	}
	return err
}
