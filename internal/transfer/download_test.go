package transfer

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc/rpctest"
)

func TestDownloadFailsOverPastStalledCorruptAndOutdatedNodes(t *testing.T) {
	content := []byte("expected content")
	alliance := rpctest.StartAlliance(t, 4)
	nodes := NewNodes(alliance.Operator)
	var addresses []string
	for _, server := range alliance.StorageNodes {
		addresses = append(addresses, server.Address)
	}
	nodes.SetAddresses(addresses)
	route := nodes.routeRead(digest.Sum(content))
	order := nodes.rankAddresses(route)
	for _, server := range alliance.StorageNodes {
		server.Router.HandleRoute(http.MethodGet, protocol.FileRoute, func(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) (err error) {
			switch slices.Index(order, server.Address) {
			case 0:
				<-request.Context().Done()
			case 1:
				_, err = writer.Write([]byte("corrupt content"))
			case 2:
				err = protocol.NewError(protocol.CodeNotFound, "no such file")
			default:
				_, err = writer.Write(content)
			}
			return err
		})
	}
	file, err := nodes.DownloadFile(t.Context(), digest.Sum(content), nil)
	require.NoError(t, err)
	require.Equal(t, content, file)
	require.Contains(t, nodes.demotedUntil, order[1])
}

func TestRefusedViewSizeIsNotRetried(t *testing.T) {
	succeed := func(http.ResponseWriter, *http.Request, protocol.Peer) error { return nil }
	nodes := startScriptedNode(t, http.MethodGet, protocol.ViewRoute,
		newFailingHandler(protocol.CodeOverloaded), newFailingHandler(protocol.CodeForbidden), succeed)
	_, err := nodes.GetViewSize(t.Context(), digest.Digest{}, digest.Digest{})
	require.Equal(t, protocol.CodeForbidden, protocol.GetCode(err))
}
