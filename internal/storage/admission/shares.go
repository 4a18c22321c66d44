package admission

const (
	// The busiest site is admitted while fewer than minProcessingLimit batches are being processed,
	// and an idle site up to maxProcessingLimit.
	minProcessingLimit, maxProcessingLimit = 8, 24
	// overloadProcessingLimit replaces minProcessingLimit while refusalRate exceeds overloadRefusalRate:
	// a queue absorbs bursts, but in a sustained overload it only delays the quiet sites.
	overloadProcessingLimit = 3
	overloadRefusalRate     = 0.3
	refusalRateSmoothing    = 1.0 / 64
	// halvingInterval is the number of admissions after which all counts are halved.
	halvingInterval = 512
)

// shareTracker ranks the sites by their recent admissions. Under overload, the busiest sites are
// refused first, until their rates are equal.
type shareTracker struct {
	admissionCounts map[string]int
	largestCount    int
	totalCount      int
	// refusalRate is a moving average over recent requests.
	refusalRate float64
}

func (s *shareTracker) recordAdmission(site string) {
	s.refusalRate -= refusalRateSmoothing * s.refusalRate
	s.admissionCounts[site]++
	s.largestCount = max(s.largestCount, s.admissionCounts[site])
	if s.totalCount++; s.totalCount%halvingInterval == 0 {
		s.largestCount /= 2
		for name := range s.admissionCounts {
			s.admissionCounts[name] /= 2
		}
	}
}

func (s *shareTracker) recordRefusal() { s.refusalRate += refusalRateSmoothing * (1 - s.refusalRate) }

func (s *shareTracker) getProcessingLimit(site string) int {
	lowest := minProcessingLimit
	if s.refusalRate > overloadRefusalRate {
		lowest = overloadProcessingLimit
	}
	// The square keeps random differences between busy sites from raising their limits.
	idleness := 1 - float64(s.admissionCounts[site])/float64(max(1, s.largestCount))
	return lowest + int(float64(maxProcessingLimit-lowest)*idleness*idleness)
}
