package scoring

import (
	"context"
	"crypto/ed25519"
	"testing"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func TestScoreHasTheChecksThatItsReleaseFroze(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	scores, err := lru.New[scoreKey, protocol.ScoreRecord](8)
	require.NoError(t, err)
	v := &validator{scores: scores, Config: Config{Client: &rpc.Client{Identity: new(pki.Identity)}, SigningKey: key}}
	measure := func(context.Context, *protocol.Assignment) (Measurement, error) {
		return Measurement{Statistics: check.Statistics{1, 2, 3}}, nil
	}
	score, err := v.computeScore(t.Context(), &protocol.Assignment{Sequence: 1, CheckCount: 2}, measure)
	require.NoError(t, err)
	require.Equal(t, check.Statistics{1, 2}, score.Statistics)
	submission := protocol.Submission{Sequence: 1}
	require.NoError(t, submission.RestoreScore(score).VerifySignature(key.Public().(ed25519.PublicKey)))

	_, err = v.computeScore(t.Context(), &protocol.Assignment{Sequence: 2, CheckCount: 4}, measure)
	require.ErrorContains(t, err, "upgrade")
}
