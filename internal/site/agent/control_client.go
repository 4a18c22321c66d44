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

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/exchangeclient"
	"cirrus.example/cirrus/internal/transport/rpc"
)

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
	return callAgent[protocol.Release](ctx, c, publishPath, request)
}

// PreviewBatch screens a sample locally, without publishing it.
func (c Control) PreviewBatch(ctx context.Context, request PreviewRequest) ([]CheckResult, error) {
	return callAgent[[]CheckResult](ctx, c, previewPath, request)
}

// ApplyMode returns the saved mode once the agent operates in it.
func (c Control) ApplyMode(ctx context.Context) (exchangeclient.Mode, error) {
	return callAgent[exchangeclient.Mode](ctx, c, applyModePath, protocol.Empty{})
}

// SetMode saves mode, and waits until the agent has applied it if one is running.
func (c Control) SetMode(ctx context.Context, mode exchangeclient.Mode) error {
	if err := exchangeclient.SaveMode(c.Directory, mode); err != nil {
		return err
	}
	if _, err := c.ApplyMode(ctx); !errors.Is(err, ErrNotRunning) {
		return err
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
	if err == nil {
		url := fmt.Sprintf("http://127.0.0.1:%d%s", access.Port, path)
		err = rpc.CallLoopback(ctx, url, http.Header{tokenHeader: {access.Token}}, request, &response)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) ||
		(err != nil && *protocol.ConvertError(err) == *ErrNotRunning) {
		err = ErrNotRunning
	}
	return response, err
}
