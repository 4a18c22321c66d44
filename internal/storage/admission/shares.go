package admission

const (
	// The busiest site is admitted while fewer than minProcessingLimit batches are being processed,
	// and an idle site up to maxProcessingLimit.
	minProcessingLimit, maxProcessingLimit = 8, 24
	// halvingInterval is the number of admissions after which all counts are halved.
	halvingInterval = 512
)

// shareTracker ranks the sites by their recent admissions. Under overload, the busiest sites are
// refused first, until their rates are equal.
type shareTracker struct {
	admissionCounts map[string]int
	largestCount    int
	totalCount      int
}

func (s *shareTracker) recordAdmission(site string) {
	s.admissionCounts[site]++
	s.largestCount = max(s.largestCount, s.admissionCounts[site])
	if s.totalCount++; s.totalCount%halvingInterval == 0 {
		s.largestCount /= 2
		for name := range s.admissionCounts {
			s.admissionCounts[name] /= 2
		}
	}
}

func (s *shareTracker) getProcessingLimit(site string) int {
	return maxProcessingLimit - (maxProcessingLimit-minProcessingLimit)*s.admissionCounts[site]/max(1, s.largestCount)
}
