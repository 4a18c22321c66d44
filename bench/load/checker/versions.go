package checker

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"cirrus.example/cirrus/bench/load/history"
)

// minListingCount is the number of nodes from which each version must be read.
const minListingCount = 2

// checkVersions checks the second half of P5: all clients and nodes agree on each version.
func (c *checker) checkVersions() {
	for index, observations := range groupEvents(c.Entries, func(event *history.Entry) int64 { return event.Entry.Index }) {
		for _, observed := range observations {
			if first := observations[0].Entry; !reflect.DeepEqual(first, observed.Entry) {
				c.addViolation(
					PromiseVersions,
					"log entry %d was read both as %+v and as %+v",
					index,
					first,
					observed.Entry,
				)
			}
		}
	}
	for version, listings := range groupEvents(c.Listings, func(event *history.Listing) int64 { return event.Version }) {
		var successes []*history.Listing
		for _, listing := range listings {
			switch listing.Code {
			case history.CodeUnverifiable:
				c.addViolation(PromiseVersions, "version %d from %s: %s", version, listing.Node, listing.Message)
			case "":
				successes = append(successes, listing)
				if listing.Root != successes[0].Root {
					c.addViolation(
						PromiseVersions,
						"version %d differs between %s and %s",
						version,
						successes[0].Node,
						listing.Node,
					)
				}
			}
		}
		if len(successes) < minListingCount {
			c.addViolation(
				PromiseVersions,
				"version %d was readable from %d nodes; expected at least %d",
				version,
				len(successes),
				minListingCount,
			)
		}
	}
	for _, read := range c.Reads {
		if read.Code == history.CodeUnverifiable {
			c.addViolation(PromiseVersions, "a reader at version %d: %s", read.Version, read.Message)
		}
	}
}

// checkLatest checks the first half of P5: latest is a linearizable counter. An acceptance in
// version N is a lower bound for later reads too.
func (c *checker) checkLatest(clockSkew time.Duration) {
	bounds := slices.Clone(c.LatestReads)
	for status := range c.IterateReleaseAnswers() {
		bounds = append(bounds, history.LatestRead{Interval: status.Interval, Version: status.Release.Version})
	}
	for runner, reads := range groupEvents(c.LatestReads, func(event *history.LatestRead) int { return event.Runner }) {
		localBounds := slices.Clone(bounds)
		for index := range localBounds {
			if localBounds[index].Runner != runner {
				localBounds[index].End += clockSkew
			}
		}
		c.checkLowerBounds(reads, localBounds)
	}
}

// checkLowerBounds reports each read that returns less than a call that ended before it started.
// For a counter that only grows, this sweep is equivalent to a linearizability search, which
// takes exponential time on hundreds of concurrent long polls.
func (c *checker) checkLowerBounds(reads []*history.LatestRead, bounds []history.LatestRead) {
	slices.SortFunc(reads, func(a, b *history.LatestRead) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortFunc(bounds, func(a, b history.LatestRead) int { return cmp.Compare(a.End, b.End) })
	var highest history.LatestRead
	for _, read := range reads {
		for ; len(bounds) > 0 && bounds[0].End < read.Start; bounds = bounds[1:] {
			if bounds[0].Version > highest.Version {
				highest = bounds[0]
			}
		}
		if read.Version < highest.Version {
			c.addViolation(
				PromiseVersions,
				"version %d was returned at %v, but a read of latest that started at %v returned %d",
				highest.Version,
				highest.End,
				read.Start,
				read.Version,
			)
		}
	}
}
