package fitter

import (
	"math"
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
	// The interval between their starts grows with the cost of a fit and of its entry.
	fitIntervalPerPublisher = 5 * time.Millisecond
	maxFitInterval          = 10 * time.Second
	// A fit only for more rows waits longer, and for rowPauseFactor times the preceding fit.
	minRowPause    = 10 * time.Second
	rowPauseFactor = 4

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
	// revotes holds the finished votes on more rows that the fit takes up.
	revotes protocol.CachedVotes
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

// selectCurrentSources returns the sources of the fit that needs the fewest new votes.
func selectCurrentSources(p *plan) selection {
	selected := selection{plan: p, generators: make([][]generatorHistory, len(p.publishers))}
	for index, publisher := range p.publishers {
		selected.generators[index] = publisher.current
		if len(publisher.current) == 0 {
			selected.generators[index] = publisher.complete
		}
	}
	return selected
}

// selectSources takes more rows of a generator only from revotes, so that no fit waits for such a vote. While the view
// is withdrawn, it also leaves new generators to a later fit.
func (s *schedule) selectSources(p *plan, revotes map[string]revote, now time.Time) selection {
	selected := selectCurrentSources(p)
	for index, publisher := range p.publishers {
		switch finished := revotes[publisher.site]; {
		case len(publisher.current) == 0:
		case !p.isUnsafe && s.canChangeGenerators(publisher, now):
			selected.generators[index] = publisher.target
			selected.changedSites = append(selected.changedSites, publisher.site)
		case finished.isUsableBy(publisher):
			selected.generators[index] = finished.generators
			selected.revotes = append(selected.revotes, finished.votes...)
			selected.revoteCount++
		}
	}
	return selected
}

// isDue takes isOutdated for a model that an earlier release fitted, or whose file is lost. With delaysRevotes, those
// alone start no fit.
func (s *schedule) isDue(selected selection, isOutdated, delaysRevotes bool, now time.Time) bool {
	p := selected.plan
	pause := now.Sub(s.lastFitEnd)
	switch {
	case !p.hasEnoughPublishers() || p.isUpgrading || now.Before(s.retryTime):
		return false
	case p.isAwaited(math.MaxInt64):
		return true
	case len(selected.changedSites) > 0 || isOutdated || p.previous.ColluderCount != p.membership.ColluderCount:
		interval := min(time.Duration(len(p.publishers))*fitIntervalPerPublisher, maxFitInterval)
		return pause >= max(generatorPause, interval-s.lastFitDuration)
	}
	return selected.revoteCount > 0 && !delaysRevotes && pause >= max(minRowPause, rowPauseFactor*s.lastFitDuration)
}

func (s *schedule) recordFit(selected selection, start, end time.Time) {
	for _, site := range selected.changedSites {
		s.getLimiter(site).AllowN(end, 1)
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
