package agent

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/base/diskerror"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/egress"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	controlFile = "control.json"
	// controlFileSize is above that of any controlAccess, so that each covers an earlier one.
	controlFileSize = 128
	tokenHeader     = "Cirrus-Control-Token"

	publishPath   = "/publish"
	previewPath   = "/preview"
	applyModePath = "/apply-mode"
)

// controlAccess lets whoever can read the site directory command the agent. A Unix socket there
// would do the same, but would limit the directory's path to about 90 bytes.
type controlAccess struct {
	Port  int    `json:"port"`
	Token string `json:"token"`
}

// modeChange reports a command's attempt to save Mode. The zero value only applies the saved mode.
type modeChange struct {
	Mode    egress.Mode `json:"mode,omitempty"`
	IsSaved bool        `json:"is_saved,omitempty"`
}

func (a *agent) serveControl(ctx context.Context) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	access := controlAccess{listener.Addr().(*net.TCPAddr).Port, rand.Text()}
	path := filepath.Join(a.site.Directory(), controlFile)
	err = writeControlFile(path, access)
	if err == nil {
		// The mode is read after the file is written, so that no concurrent change is missed.
		_, err = a.applyMode(modeChange{})
	}
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	go a.followMode(ctx)
	router := a.newControlRouter()
	err = rpc.Serve(ctx, listener, nil, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get(tokenHeader)), []byte(access.Token)) != 1 {
			rpc.WriteError(writer, ErrNotRunning) // A stale control file can name another site's port.
			return
		}
		router.ServeHTTP(writer, request)
	}))
	return errors.Join(err, writeControlFile(path, controlAccess{}))
}

// writeControlFile overwrites the file in place if the disk is full. So a stopping agent leaves one without a port.
func writeControlFile(path string, access controlAccess) error {
	document, err := json.Marshal(access)
	if err != nil {
		return err
	}
	document = fmt.Appendf(nil, "%-*s", controlFileSize, document)
	if err = durable.WriteFileAsDirectoryOwner(path, document); !diskerror.IsFull(err) {
		return err
	}
	file, openError := os.OpenFile(path, os.O_WRONLY, 0)
	if openError != nil {
		return err
	}
	_, err = file.Write(document)
	return errors.Join(err, file.Close())
}

func (a *agent) newControlRouter() http.Handler {
	router := http.NewServeMux()
	router.Handle(
		applyModePath,
		rpc.NewCallHandler(func(_ context.Context, _ protocol.Peer, change modeChange) (egress.Mode, error) {
			return a.applyMode(change)
		}),
	)
	router.Handle(
		publishPath,
		rpc.NewCallHandler(
			func(ctx context.Context, _ protocol.Peer, request PublishRequest) (Acknowledgement, error) {
				return runInSession(ctx, a, func(ctx context.Context, current *session) (Acknowledgement, error) {
					return current.publisher.requestAcknowledgement(ctx, request, false)
				})
			},
		),
	)
	router.Handle(
		previewPath,
		rpc.NewCallHandler(func(ctx context.Context, _ protocol.Peer, request PreviewRequest) ([]CheckResult, error) {
			return runInSession(ctx, a, func(ctx context.Context, current *session) ([]CheckResult, error) {
				return current.previewBatch(ctx, request)
			})
		}),
	)
	return router
}
