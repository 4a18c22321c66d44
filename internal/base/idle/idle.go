// Package idle limits how long a transfer may go without progress. A limit on its total time would fail every
// attempt over a slow link.
package idle

import (
	"context"
	"fmt"
	"io"
	"time"
)

type observerKey struct{}

// WithTimeout is context.WithTimeout, except that each ReportProgress restarts timeout. The context has no
// deadline, and the cause of its expiry wraps context.DeadlineExceeded.
func WithTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() {
		cancel(fmt.Errorf("no byte arrived for %s: %w", timeout, context.DeadlineExceeded))
	})
	return WithObserver(ctx, func(int) { timer.Reset(timeout) }), func() {
		timer.Stop()
		cancel(nil)
	}
}

// WithObserver returns a context that passes each ReportProgress to observe, and then to the observers and
// timeouts of ctx.
func WithObserver(ctx context.Context, observe func(byteCount int)) context.Context {
	return context.WithValue(ctx, observerKey{}, func(byteCount int) {
		observe(byteCount)
		ReportProgress(ctx, byteCount)
	})
}

// ReportProgress restarts every timeout of WithTimeout from which ctx derives.
func ReportProgress(ctx context.Context, byteCount int) {
	if observe, isFound := ctx.Value(observerKey{}).(func(int)); isFound {
		observe(byteCount)
	}
}

// NewReader returns a reader that calls ReportProgress after each read of at least one byte.
func NewReader(ctx context.Context, reader io.Reader) io.Reader { return progressReader{ctx, reader} }

type progressReader struct {
	ctx    context.Context
	reader io.Reader
}

func (r progressReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.reader.Read(buffer)
	if byteCount > 0 {
		ReportProgress(r.ctx, byteCount)
	}
	return byteCount, err
}
