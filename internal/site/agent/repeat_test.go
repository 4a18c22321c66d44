package agent

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/protocol"
)

// refusingExchange refuses every upload with code, and holds one release.
type refusingExchange struct {
	code    protocol.Code
	release protocol.Release
}

func (e refusingExchange) UploadBatch(context.Context, protocol.Manifest, batch.Upload) (protocol.Release, error) {
	return protocol.Release{}, protocol.NewError(e.code, "scripted refusal")
}

func (e refusingExchange) GetRelease(_ context.Context, releaseID string) (protocol.Release, error) {
	if releaseID != e.release.ReleaseID {
		return protocol.Release{}, protocol.NewError(protocol.CodeNotFound, "no such release")
	}
	return e.release, nil
}

func TestRefusedRepeatReturnsTheFirstOutcomeAndSaysSo(t *testing.T) {
	first := protocol.Release{State: protocol.StateAccepted, Manifest: protocol.Manifest{
		ReleaseID: "monday", Table: testGenerator.Table, GeneratorID: testGenerator.ID, RowCount: 1,
	}}
	expected := Acknowledgement{Release: first, HasOtherContent: true}
	for _, code := range []protocol.Code{protocol.CodeConflict, protocol.CodeForbidden, protocol.CodeOverQuota} {
		p := newTestPublisher(t, refusingExchange{code, first}, nil)
		request := PublishRequest{Table: first.Table, GeneratorID: first.GeneratorID, ReleaseID: "monday", RowCount: 1}
		actual, err := p.requestAcknowledgement(t.Context(), request, false)
		require.NoError(t, err, code)
		require.Equal(t, expected, actual)

		request.ReleaseID = "tuesday"
		_, err = p.publishBatch(t.Context(), request, false)
		require.Equal(t, code, protocol.GetCode(err))
	}
}
