package fitter

import (
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/protocol"
)

// Each model is a permanent file, and each vote costs seconds of CPU time. journal/consensus-refits.md
// explains these limits.
const (
	// A site's generators change its vote this often, so that its refits delay no other site's.
	maxGeneratorChangeBurst = 16
	generatorChangeInterval = time.Minute
	// generatorPause separates a fit for new generators from the preceding fit.
	generatorPause = time.Second
	// A fit only for more rows waits longer, and for rowPauseFactor times the preceding fit.
	minRowPause    = 10 * time.Second
	rowPauseFactor = 4
	// A vote on more rows takes up to eight times as long as a new generator's first. So a fit for new
	// generators takes up such votes only if no fit has for this long.
	maxRevoteDelay = time.Minute
	// One fit repeats the votes of at most this share of the publishers, or of minRevoteCount.
	revoteDivisor  = 16
	minRevoteCount = 8

	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 30 * time.Second
	// reportedFailureCount keeps a failover from being reported as a failing fit.
	reportedFailureCount = 3
)

// schedule decides when one table's model is fitted, and which changes the fit takes up.
type schedule struct {
	generatorChanges map[string]*rate.Limiter
	lastFitEnd       time.Time
	lastFitDuration  time.Duration
	// lastRevoteTime is the end of the last fit that repeated votes, or of the first fit.
	lastRevoteTime time.Time

	failureCount int
	retryTime    time.Time
}

// selection is the input of one fit.
type selection struct {
	plan *plan
	// generators holds those of each of plan.publishers.
	generators [][]generatorHistory
	// changedSites lists the sites whose generators the fit changes.
	changedSites []string
	revoteCount  int
}

func newSchedule() *schedule { return &schedule{generatorChanges: map[string]*rate.Limiter{}} }

func (s *schedule) getLimiter(site string) *rate.Limiter {
	if s.generatorChanges[site] == nil {
		s.generatorChanges[site] = rate.NewLimiter(rate.Every(generatorChangeInterval), maxGeneratorChangeBurst)
	}
	return s.generatorChanges[site]
}

func (s *schedule) canChangeGenerators(publisher publisherPlan, now time.Time) bool {
	return publisher.change == changeGenerators && s.getLimiter(publisher.site).TokensAt(now) >= 1
}

// selectSources leaves every avoidable vote to a later fit while readers wait for this one.
func (s *schedule) selectSources(p *plan, now time.Time) selection {
	selected := selection{plan: p}
	maxRevoteCount := max(minRevoteCount, len(p.publishers)/revoteDivisor)
	hasNewGenerator := slices.ContainsFunc(p.publishers, func(publisher publisherPlan) bool {
		return s.canChangeGenerators(publisher, now)
	})
	if hasNewGenerator && now.Sub(s.lastRevoteTime) < maxRevoteDelay {
		maxRevoteCount = 0
	}
	for _, publisher := range p.publishers {
		generators := publisher.target
		switch {
		case len(publisher.current) == 0:
		case p.isUnsafe:
			generators = publisher.current
		case s.canChangeGenerators(publisher, now):
			selected.changedSites = append(selected.changedSites, publisher.site)
		case publisher.change == changeRows && selected.revoteCount < maxRevoteCount:
			selected.revoteCount++
		default:
			generators = publisher.current
		}
		selected.generators = append(selected.generators, generators)
	}
	return selected
}

// isDue takes isOutdated for a model that an earlier release fitted, or whose file is lost.
func (s *schedule) isDue(selected selection, isOutdated bool, now time.Time) bool {
	p := selected.plan
	pause := now.Sub(s.lastFitEnd)
	switch {
	case !p.hasEnoughPublishers() || p.isUpgrading || now.Before(s.retryTime):
		return false
	case p.isAwaited(math.MaxInt64):
		return true
	case len(selected.changedSites) > 0 || isOutdated || p.previous.ColluderCount != p.membership.ColluderCount:
		return pause >= generatorPause
	}
	return selected.revoteCount > 0 && pause >= max(minRowPause, rowPauseFactor*s.lastFitDuration)
}

func (s *schedule) recordFit(selected selection, start, end time.Time) {
	for _, site := range selected.changedSites {
		s.getLimiter(site).AllowN(end, 1)
	}
	if selected.revoteCount > 0 || s.lastRevoteTime.IsZero() {
		s.lastRevoteTime = end
	}
	s.lastFitEnd = end
	s.lastFitDuration = end.Sub(start)
}

// recordOutcome returns the failure to report, or "". A conflict only means that the plan changed.
func (s *schedule) recordOutcome(err error, now time.Time) string {
	if err == nil || protocol.GetCode(err) == protocol.CodeConflict {
		s.failureCount = 0
		return ""
	}
	s.retryTime = now.Add(min(minRetryDelay<<min(s.failureCount, 10), maxRetryDelay))
	s.failureCount++
	if s.failureCount < reportedFailureCount {
		return ""
	}
	return err.Error()
}
