package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat/distuv"
)

const maxRepeatDelay = 5 * time.Second

// ScheduledPublish is one release and all attempts at it. Times are offsets from the run's start.
type ScheduledPublish struct {
	Index          int
	Time           time.Duration
	SiteIndex      int
	Table          string
	GeneratorIndex int
	Repeats        []Repeat
}

// Repeat is a further publish of a release ID.
type Repeat struct {
	Time time.Duration
	// IsConflict selects content other than that of the original.
	IsConflict bool
}

// CountHonestSites returns the number of honest sites. They have the lowest site indexes, in
// decreasing order of publish rate.
func (w *Workload) CountHonestSites() int { return w.Cluster.SiteCount - w.Colluders.Count }

// IsColluder reports whether the site at siteIndex is dishonest.
func (w *Workload) IsColluder(siteIndex int) bool { return siteIndex >= w.CountHonestSites() }

// IsQuietSite reports whether siteIndex is in the less active half of the honest sites.
func (w *Workload) IsQuietSite(siteIndex int) bool {
	return siteIndex >= w.CountHonestSites()/2 && !w.IsColluder(siteIndex)
}

// Stream separates the uses of the workload's seed.
type Stream uint64

// The random streams.
const (
	streamPublishes Stream = iota
	streamVictims
	StreamFault
	StreamReader
	StreamVerification
)

// NewRandom returns the generator at index of stream.
func (w *Workload) NewRandom(stream Stream, index int) *rand.Rand {
	return rand.New(rand.NewPCG(w.Seed, uint64(stream)<<32|uint64(index)))
}

// BuildSchedule returns every publish in time order. It depends only on the workload, so runners
// on separate machines compute the same schedule. Arrivals are a Poisson process, conditioned on
// each phase's exact count.
func (w *Workload) BuildSchedule() []ScheduledPublish {
	random := w.NewRandom(streamPublishes, 0)
	sites := distuv.NewCategorical(w.computeSiteWeights(), random)
	batchCounts := map[string][]int{
		TableLabs:  make([]int, w.Cluster.SiteCount),
		TableScans: make([]int, w.Cluster.SiteCount),
		TableStays: make([]int, w.Cluster.SiteCount),
	}
	var schedule []ScheduledPublish
	for index, arrival := range w.drawArrivals(random) {
		publish := ScheduledPublish{Index: index, Time: arrival, SiteIndex: int(sites.Rand()), Table: TableLabs}
		if draw := random.Float64(); draw < w.Publish.ScanFraction {
			publish.Table = TableScans
		} else if draw < w.Publish.ScanFraction+w.Publish.CourseFraction {
			publish.Table = TableStays
		}
		if w.Publish.BatchesPerGenerator > 0 {
			publish.GeneratorIndex = batchCounts[publish.Table][publish.SiteIndex] / w.Publish.BatchesPerGenerator
			batchCounts[publish.Table][publish.SiteIndex]++
		}
		if random.Float64() < w.Publish.DuplicateFraction {
			publish.Repeats = append(publish.Repeats, Repeat{Time: w.drawRepeatTime(random, arrival)})
		}
		if random.Float64() < w.Publish.ConflictFraction {
			publish.Repeats = append(publish.Repeats, Repeat{Time: w.drawRepeatTime(random, arrival), IsConflict: true})
		}
		schedule = append(schedule, publish)
	}
	return schedule
}

func (w *Workload) drawArrivals(random *rand.Rand) (arrivals []time.Duration) {
	for index, phase := range w.Publish.Phases {
		length := (w.GetPhaseEnd(index) - phase.AtS).Duration()
		for range int(math.Round(length.Minutes() * phase.BatchesPerMinute)) {
			arrivals = append(arrivals, phase.AtS.Duration()+drawDuration(random, length))
		}
	}
	slices.Sort(arrivals)
	return arrivals
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

// computeSiteWeights divides publish_share evenly among the colluders, and the rest among the
// honest sites by Zipf's law.
func (w *Workload) computeSiteWeights() []float64 {
	weights := make([]float64, w.Cluster.SiteCount)
	var honestSum float64
	for index := range w.CountHonestSites() {
		weights[index] = math.Pow(float64(index+1), -w.Publish.SiteZipf)
		honestSum += weights[index]
	}
	for index := range weights {
		if w.IsColluder(index) {
			weights[index] = w.Colluders.PublishShare / float64(w.Colluders.Count)
		} else if w.Colluders.Count > 0 {
			weights[index] *= (1 - w.Colluders.PublishShare) / honestSum
		}
	}
	return weights
}

// drawRepeatTime returns, with equal probability, the time of the original, a slightly later
// time, or a time after the next coordinator fault. Without such a fault the last case is also
// a slightly later time.
func (w *Workload) drawRepeatTime(random *rand.Rand, original time.Duration) time.Duration {
	choice := random.IntN(3)
	delay := drawDuration(random, maxRepeatDelay)
	if choice == 0 {
		return original
	}
	var failovers []time.Duration
	for _, fault := range w.Faults {
		if fault.AtS.Duration() >= original && fault.Target != TargetStorage && fault.Target != TargetSite {
			failovers = append(failovers, fault.AtS.Duration())
		}
	}
	if choice == 2 && len(failovers) > 0 {
		original = slices.Min(failovers)
	}
	return min(original+delay, w.DurationS.Duration())
}

// ChooseVictims returns, for each fault, the indexes of its victims among the members of the
// target's role. A leader or a zone is resolved only at run time. Overlapping faults get distinct victims
// while enough remain.
func (w *Workload) ChooseVictims() [][]int {
	victims := make([][]int, len(w.Faults))
	for index, fault := range w.Faults {
		candidateCount := w.countCandidates(fault.Target)
		if fault.Target == TargetSite && fault.Action == ActionRestoreOldDisk {
			// Only the busiest sites are certain to have changed their disks since the copy.
			candidateCount = min(candidateCount, 3*fault.Count)
		}
		overlapCounts := make([]int, w.countCandidates(fault.Target))
		for otherIndex, other := range w.Faults[:index] {
			if other.Target == fault.Target && other.AtS <= fault.AtS+fault.ForS && fault.AtS <= other.AtS+other.ForS {
				for _, victim := range victims[otherIndex] {
					overlapCounts[victim]++
				}
			}
		}
		candidates := w.NewRandom(streamVictims, index).Perm(candidateCount)
		slices.SortStableFunc(candidates, func(a, b int) int { return overlapCounts[a] - overlapCounts[b] })
		victims[index] = candidates[:fault.Count]
	}
	return victims
}
