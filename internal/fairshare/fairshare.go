// Package fairshare ranks sites by their recent admissions, so that an overloaded server can refuse
// the busiest first, until their rates are equal.
package fairshare

// halvingInterval is the number of admissions after which all counts are halved.
const halvingInterval = 512

// Tracker is not safe for concurrent use.
type Tracker struct {
	admissionCounts map[string]int
	largestCount    int
	totalCount      int
}

// NewTracker returns a tracker to which every site is idle.
func NewTracker() *Tracker { return &Tracker{admissionCounts: map[string]int{}} }

// RecordAdmission counts one admitted request of site.
func (t *Tracker) RecordAdmission(site string) {
	t.admissionCounts[site]++
	t.largestCount = max(t.largestCount, t.admissionCounts[site])
	if t.totalCount++; t.totalCount%halvingInterval == 0 {
		t.largestCount /= 2
		for name := range t.admissionCounts {
			t.admissionCounts[name] /= 2
		}
	}
}

// GetLimit interpolates between the limits for the busiest site and for an idle one.
func (t *Tracker) GetLimit(site string, busiestLimit, idleLimit int) int {
	// The square keeps random differences between busy sites from raising their limits.
	idleness := 1 - float64(t.admissionCounts[site])/float64(max(1, t.largestCount))
	return busiestLimit + int(float64(idleLimit-busiestLimit)*idleness*idleness)
}
