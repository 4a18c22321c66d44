package fitter

import (
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/digest"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	// refitPauseFactor keeps the fits of a table, unless urgent, below a tenth of the time.
	refitPauseFactor       = 9
	maxModelBurst          = 16
	sustainedModelInterval = time.Minute

	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 30 * time.Second
	// reportedFailureCount keeps a failover from being reported as a failing fit.
	reportedFailureCount = 3
)

// schedule limits how often one table's model is fitted.
type schedule struct {
	// models keeps a site that alternates between generators from filling the pool log with models.
	models      *rate.Limiter
	nextFitTime time.Time

	failureCount int
	retryTime    time.Time
	// currentModel is the last model that was found not to be outdated.
	currentModel digest.Digest
}

func newSchedule() *schedule {
	return &schedule{models: rate.NewLimiter(rate.Every(sustainedModelInterval), maxModelBurst)}
}

// allowsFit lifts the limits for the changes that readers wait for. No site can repeat those by itself.
func (s *schedule) allowsFit(plan modelPlan) bool {
	if plan.isUrgent || len(plan.changedPublishers) > 0 {
		return true
	}
	return plan.isDue && time.Now().After(s.nextFitTime) && s.models.Tokens() >= 1
}

func (s *schedule) recordFit(duration time.Duration) {
	s.models.Allow()
	s.nextFitTime = time.Now().Add(refitPauseFactor * duration)
}

// recordOutcome returns the failure to report, or "". A conflict only means that the plan changed.
func (s *schedule) recordOutcome(err error) string {
	if err == nil || protocol.GetCode(err) == protocol.CodeConflict {
		s.failureCount = 0
		return ""
	}
	s.retryTime = time.Now().Add(min(minRetryDelay<<min(s.failureCount, 10), maxRetryDelay))
	s.failureCount++
	if s.failureCount < reportedFailureCount {
		return ""
	}
	return err.Error()
}
