package ledger

import (
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

// A site whose share of rejected releases is below 1/(1+pointsPerRejection) loses points faster
// than it gains them. Each rejection beyond freePoints doubles the interval between releases.
const (
	pointsPerRejection = 5
	freePoints         = 8 * pointsPerRejection
	maxPoints          = freePoints + 10*pointsPerRejection
	firstInterval      = time.Second
)

// penalty slows a publisher whose releases keep being rejected, which limits how fast it can
// probe the screens.
type penalty struct {
	_             struct{} `cbor:",toarray"`
	Points        int
	LastReleaseMs int64
}

func (p *penalty) addVerdict(state protocol.ReleaseState) {
	switch state {
	case protocol.StateAccepted:
		p.Points = max(0, p.Points-1)
	case protocol.StateRejected:
		p.Points = min(maxPoints, p.Points+pointsPerRejection)
	}
}

// getMinInterval returns the least time between two releases.
func (p *penalty) getMinInterval() time.Duration {
	if p.Points <= freePoints {
		return 0
	}
	return firstInterval << ((p.Points - freePoints - 1) / pointsPerRejection)
}

// getRemainingTime returns the part of interval that has not passed since startMs. It uses the
// absolute difference, so that a leader whose clock ran far ahead cannot lock a site out.
func getRemainingTime(interval time.Duration, startMs, nowMs int64) time.Duration {
	elapsedMs := max(nowMs-startMs, startMs-nowMs)
	return time.Duration(max(0, interval.Milliseconds()-elapsedMs)) * time.Millisecond
}
