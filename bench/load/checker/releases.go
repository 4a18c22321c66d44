package checker

import (
	"github.com/anishathalye/porcupine"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/internal/protocol"
)

// releaseState is the sequential specification of one release ID.
type releaseState struct {
	isRegistered bool
	// isConflict identifies which of the two contents was registered.
	isConflict bool
	// observed is the last answer, or zero if no call has returned one.
	observed protocol.Release
}

// registerContent returns the state after a publish, and whether the ID holds that content.
func (s releaseState) registerContent(isConflict bool) (releaseState, bool) {
	if !s.isRegistered {
		s.isRegistered = true
		s.isConflict = isConflict
	}
	return s, s.isConflict == isConflict
}

// observeRelease allows an answer to differ from the previous one only by a first verdict.
func (s releaseState) observeRelease(release protocol.Release) (releaseState, bool) {
	expected := s.observed
	switch expected.State {
	case "":
		expected = release
	case protocol.StatePending:
		expected.State = release.State
		expected.Reason = release.Reason
		expected.Version = release.Version
	}
	s.observed = release
	return s, s.isRegistered && release == expected
}

func buildPublishOperation(publish *history.Publish) porcupine.Operation {
	interval := publish.Interval
	if publish.Code == protocol.CodeOutcomeUnknown {
		interval.End = unboundedEnd
	}
	return newOperation(interval, func(state releaseState) (releaseState, bool) {
		next, hasSameContent := state.registerContent(publish.IsConflict)
		switch publish.Code {
		case "":
			next, isConsistent := next.observeRelease(*publish.Release)
			return next, hasSameContent && isConsistent && publish.Release.GeneratorID == publish.Generator.ArtifactID
		case protocol.CodeConflict:
			return state, !hasSameContent
		}
		return next, true
	})
}

func buildStatusOperation(status *history.Status) porcupine.Operation {
	return newOperation(status.Interval, func(state releaseState) (releaseState, bool) {
		if status.Release == nil {
			return state, !state.isRegistered
		}
		return state.observeRelease(*status.Release)
	})
}

// checkReleaseIDs checks P4. Refusals other than conflicts are left out of the search, so a
// refused publish that took effect makes a later read illegal.
func (c *checker) checkReleaseIDs() {
	type content struct {
		history.ReleaseKey
		isConflict bool
	}
	// The earliest attempt with an unknown outcome subsumes all others with the same content.
	unknownAttempts := map[content]*history.Publish{}
	operations := map[history.ReleaseKey][]porcupine.Operation{}
	for index := range c.Publishes {
		switch publish := &c.Publishes[index]; publish.Code {
		case "", protocol.CodeConflict:
			operations[publish.ReleaseKey] = append(operations[publish.ReleaseKey], buildPublishOperation(publish))
		case protocol.CodeOutcomeUnknown:
			key := content{publish.ReleaseKey, publish.IsConflict}
			if known := unknownAttempts[key]; known == nil || publish.Start < known.Start {
				unknownAttempts[key] = publish
			}
		}
	}
	for key, publish := range unknownAttempts {
		operations[key.ReleaseKey] = append(operations[key.ReleaseKey], buildPublishOperation(publish))
	}
	for index, status := range c.Statuses {
		operations[status.ReleaseKey] = append(operations[status.ReleaseKey], buildStatusOperation(&c.Statuses[index]))
	}
	for key, releaseOperations := range operations {
		checkLinearizability(c, PromiseReleaseID, "release "+key.String(), releaseState{}, releaseOperations)
	}
	for key, entries := range c.GroupBatchEntries() {
		for _, observed := range entries {
			if firstIndex := entries[0].Entry.Index; observed.Entry.Index != firstIndex {
				c.addViolation(
					PromiseReleaseID,
					"release %v is in the log at indexes %d and %d",
					key,
					firstIndex,
					observed.Entry.Index,
				)
			}
		}
	}
}

// checkDurability checks P2: each acknowledged release is still registered and has its bytes.
func (c *checker) checkDurability() {
	fetches := groupEvents(c.Fetches, func(event *history.Fetch) history.ReleaseKey { return event.ReleaseKey })
	statuses := groupEvents(c.Statuses, func(event *history.Status) history.ReleaseKey { return event.ReleaseKey })
	for key, publish := range c.FindAcknowledgements() {
		if len(fetches[key]) == 0 {
			c.addViolation(PromiseEvidence, "acknowledged release %v was never fetched", key)
		}
		for _, fetch := range fetches[key] {
			if fetch.Code != "" {
				c.addViolation(PromiseDurability, "acknowledged release %v cannot be fetched: %s", key, fetch.Message)
			} else if fetch.Digest != publish.Release.FileDigest {
				c.addViolation(
					PromiseDurability,
					"release %v has digest %v; expected %v",
					key,
					fetch.Digest,
					publish.Release.FileDigest,
				)
			}
		}
		for _, status := range statuses[key] {
			if status.Release == nil && status.Start > publish.End {
				c.addViolation(
					PromiseDurability,
					"release %v was acknowledged at %v and not found at %v",
					key,
					publish.End,
					status.Start,
				)
			}
		}
	}
}

// checkScreening checks P6: the log holds exactly the releases whose verdict is an acceptance.
func (c *checker) checkScreening() {
	entries := c.GroupBatchEntries()
	var observedVersion int64
	for _, observed := range c.Entries {
		observedVersion = max(observedVersion, observed.Entry.Index+1)
	}
	isAccepted := map[history.ReleaseKey]bool{}
	for status := range c.IterateReleaseAnswers() {
		key := status.ReleaseKey
		release := status.Release
		if release.State == protocol.StateAccepted {
			isAccepted[key] = true
			if len(entries[key]) == 0 && release.Version <= observedVersion {
				c.addViolation(
					PromiseScreening,
					"release %v was accepted in version %d, but is not in the log",
					key,
					release.Version,
				)
			}
		}
		for _, observed := range entries[key] {
			switch entry := observed.Entry; release.State {
			case protocol.StatePending:
				if observed.Runner == status.Runner && observed.Time < status.Start {
					c.addViolation(
						PromiseScreening,
						"release %v was in the log at %v and still pending at %v",
						key,
						observed.Time,
						status.Start,
					)
				}
			case protocol.StateAccepted:
				if entry.Index+1 != release.Version || entry.FileDigest != release.FileDigest ||
					entry.GeneratorID != release.GeneratorID {
					c.addViolation(
						PromiseScreening,
						"log entry %d differs from release %v, accepted in version %d",
						entry.Index,
						key,
						release.Version,
					)
				}
			default:
				c.addViolation(
					PromiseScreening,
					"release %v is %s, but is in the log at index %d",
					key,
					release.State,
					entry.Index,
				)
			}
		}
	}
	sites := groupEvents(c.Sites, func(site *history.Site) string { return site.Name })
	for key, observed := range entries {
		index := observed[0].Entry.Index
		if !isAccepted[key] && sites[key.Site] != nil && index >= c.Runs[0].FirstVersion {
			c.addViolation(
				PromiseScreening,
				"log entry %d holds release %v, whose publisher saw no acceptance",
				index,
				key,
			)
		}
	}
}
