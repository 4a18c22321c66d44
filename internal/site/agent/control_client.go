package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/egress"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// modeChangeTimeout bounds the wait for running processes to obey a new mode.
const modeChangeTimeout = 20 * time.Second

// ErrNotRunning means that no agent received the request.
var ErrNotRunning = protocol.NewError(
	protocol.CodeUnavailable,
	"the site is not running; start it with 'cirrus site run'",
)

// Control commands the agent that runs in a site directory. It stays valid across restarts of
// the agent, and is safe for concurrent use.
type Control struct{ Directory string }

// PublishBatch returns the release once the exchange has acknowledged it. The agent retries
// across failovers; after an error for which protocol.IsTransient is true, repeat the request.
func (c Control) PublishBatch(ctx context.Context, request PublishRequest) (protocol.Release, error) {
	acknowledgement, err := c.RequestAcknowledgement(ctx, request)
	return acknowledgement.Release, err
}

// RequestAcknowledgement is PublishBatch, and also tells whether the release stems from an earlier request.
func (c Control) RequestAcknowledgement(ctx context.Context, request PublishRequest) (Acknowledgement, error) {
	return callAgent[Acknowledgement](ctx, c, publishPath, request)
}

// PreviewBatch screens a sample locally, without publishing it.
func (c Control) PreviewBatch(ctx context.Context, request PreviewRequest) ([]CheckResult, error) {
	return callAgent[[]CheckResult](ctx, c, previewPath, request)
}

// ApplyMode returns the saved mode once the agent operates in it.
func (c Control) ApplyMode(ctx context.Context) (egress.Mode, error) {
	return callAgent[egress.Mode](ctx, c, applyModePath, modeChange{})
}

// SetMode saves mode. It succeeds only once no process has a connection that mode forbids.
func (c Control) SetMode(ctx context.Context, mode egress.Mode) error {
	return c.changeMode(ctx, mode, egress.SaveMode)
}

// changeMode is bounded even if the site's disk has stalled, on which any call can block.
func (c Control) changeMode(ctx context.Context, mode egress.Mode, saveMode func(string, egress.Mode) error) error {
	ctx, cancel := context.WithTimeout(ctx, modeChangeTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- c.applyAndSaveMode(ctx, mode, saveMode) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result: // It names what did not confirm the mode.
		return err
	case <-time.After(time.Second):
	}
	err := fmt.Errorf("the disk of %s does not answer, so the mode is not saved", c.Directory)
	if mode == egress.ModeActive {
		return err
	}
	return newStillSendingError(err)
}

func newStillSendingError(cause error) error {
	return fmt.Errorf("the site may still be sending; stop 'cirrus site run' and every other site command: %w", cause)
}

func (c Control) applyAndSaveMode(
	ctx context.Context, mode egress.Mode, saveMode func(string, egress.Mode) error,
) error {
	if mode != egress.ModeActive {
		// The agent needs no write to obey. The second call reports a failure, for which this one leaves it the time.
		ctx, cancel := context.WithTimeout(ctx, modeChangeTimeout/4)
		_, _ = callAgent[egress.Mode](ctx, c, applyModePath, modeChange{Mode: mode})
		cancel()
	}
	saveError := saveMode(c.Directory, mode)
	if saveError != nil && mode == egress.ModeActive {
		return saveError
	}
	applied, err := callAgent[egress.Mode](ctx, c, applyModePath, modeChange{mode, saveError == nil})
	if errors.Is(err, ErrNotRunning) && saveError == nil {
		err = nil // An agent that is running but unreachable polls the saved mode.
	} else if err == nil && applied != mode {
		err = fmt.Errorf("'cirrus site run' reports the mode %q", applied)
	}
	if mode == egress.ModeActive {
		return err
	}
	if err == nil && saveError != nil {
		return fmt.Errorf("'cirrus site run' is disconnected, but its restart and other site commands can still "+
			"connect, because the mode is not saved; fix this and repeat the command: %w", saveError)
	}
	if err == nil {
		err = egress.WaitForGuards(ctx, c.Directory, mode)
	}
	if err != nil {
		return newStillSendingError(errors.Join(saveError, err))
	}
	return nil
}

func callAgent[Response any](
	ctx context.Context,
	control Control,
	path string,
	request any,
) (response Response, err error) {
	var access controlAccess
	document, err := os.ReadFile(filepath.Join(control.Directory, controlFile))
	if err == nil {
		err = json.Unmarshal(document, &access)
	}
	if err == nil && access.Port == 0 {
		return response, ErrNotRunning
	} else if err == nil {
		url := fmt.Sprintf("http://127.0.0.1:%d%s", access.Port, path)
		err = rpc.CallLoopback(ctx, url, http.Header{tokenHeader: {access.Token}}, request, &response)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) ||
		(err != nil && *protocol.ConvertError(err) == *ErrNotRunning) {
		err = ErrNotRunning
	}
	return response, err
}
