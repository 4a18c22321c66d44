package panels

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/format/check"
	"cirrus.example/cirrus/internal/panel/scheduler"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// windowSize limits the unanswered assignments on a stream, so that a backlog waits at the node,
	// where quiet publishers go first.
	windowSize = 16
	// fileWeight is the part of the window that an assignment without a summary takes.
	fileWeight = 4
	// maxStreamCount is for each site. An older stream may be dead, or belong to a second copy of the site.
	maxStreamCount    = 4
	maxScoreFrameSize = 16 << 10
	// retryDelay separates the assignments of one release to a validator that failed to score it.
	retryDelay = 2 * time.Second
	// maxRetryCount limits the unanswered assignments that have failed before, which may fail for ever.
	maxRetryCount = windowSize / fileWeight / 2
	// ticketLifetime also absorbs the clock skew between storage nodes.
	ticketLifetime = time.Hour
)

// scoreStream is the node's end of one site's stream.
type scoreStream struct {
	*rpc.Stream
	site   string
	wakeUp chan struct{}

	// The maps are keyed by sequence, and belong to the runner's mutex.
	unanswered map[uint64]*scheduler.Assignment
	// retryTimes has each assignment that has failed, until it needs no score.
	retryTimes map[uint64]time.Time
	// ping awaits its answer, and quietPeriod is that of the last frame. They belong to the mutex too.
	ping        *protocol.ScoreFrame
	quietPeriod time.Duration
	// lastExemptions belongs to sendAssignments.
	lastExemptions []check.Effect
}

// addExemptions sends equal exemptions once, because their encoding and decoding cost more than the rest of a frame.
func (s *scoreStream) addExemptions(frame *protocol.AssignmentFrame, exemptions []check.Effect) {
	if len(exemptions) == 0 {
		return
	}
	if frame.RepeatsExemptions = slices.Equal(exemptions, s.lastExemptions); !frame.RepeatsExemptions {
		frame.Exemptions, s.lastExemptions = exemptions, exemptions
	}
}

func (s *scoreStream) isWindowFull() bool {
	weight := 0
	for _, assignment := range s.unanswered {
		if assignment.Summary == nil {
			weight += fileWeight
		} else {
			weight++
		}
	}
	return weight >= windowSize
}

// selectRetry returns the failed assignment that has been due for the longest time, or zero if none may be sent.
func (s *scoreStream) selectRetry(now time.Time) (selected uint64) {
	retryCount, earliestTime := 0, now
	for sequence, retryTime := range s.retryTimes {
		if s.unanswered[sequence] != nil {
			retryCount++
		} else if retryTime.Before(earliestTime) {
			selected, earliestTime = sequence, retryTime
		}
	}
	if retryCount >= maxRetryCount {
		return 0
	}
	return selected
}

// ServeStream is the handler of protocol.ScoreStream.
func (r *Runner) ServeStream(writer http.ResponseWriter, request *http.Request, site protocol.Peer) error {
	accepted, err := rpc.AcceptStream(writer, request)
	if err != nil {
		return err
	}
	stream := &scoreStream{
		Stream: accepted, site: site.Name, wakeUp: make(chan struct{}, 1),
		unanswered: map[uint64]*scheduler.Assignment{}, retryTimes: map[uint64]time.Time{},
	}
	r.addStream(stream)
	defer r.removeStream(stream)
	// The router checked the caller once, but the stream outlives suspensions and certificates.
	caller := rpc.NewCaller(request, site)
	authorize := func(ctx context.Context) error {
		if pki.HasOutlivedCertificate(request.TLS) {
			return protocol.NewError(protocol.CodeUnavailable, "the certificate of this connection has expired")
		}
		return r.members.Authorize(ctx, caller)
	}
	tasks, ctx := errgroup.WithContext(request.Context())
	context.AfterFunc(ctx, stream.Close)
	tasks.Go(func() error { return r.sendAssignments(ctx, stream, authorize) })
	tasks.Go(func() error { return r.receiveScores(ctx, stream, site) })
	err = tasks.Wait()
	slog.Debug("a score stream ended", "site", site.Name, "error", err)
	return nil
}

func (r *Runner) addStream(stream *scoreStream) {
	openStreams.Inc()
	r.useScheduler(func(panels *scheduler.Scheduler, now time.Time) {
		streams := append(r.streams[stream.site], stream)
		if len(streams) > maxStreamCount {
			go streams[0].Close()
			streams = streams[1:]
		}
		r.streams[stream.site] = streams
		panels.RecordContact(stream.site, now)
	})
}

func (r *Runner) removeStream(stream *scoreStream) {
	openStreams.Dec()
	r.useScheduler(func(panels *scheduler.Scheduler, _ time.Time) {
		r.streams[stream.site] = slices.DeleteFunc(
			r.streams[stream.site],
			func(other *scoreStream) bool { return other == stream },
		)
		if len(r.streams[stream.site]) == 0 {
			delete(r.streams, stream.site)
			panels.RecordDisconnect(stream.site)
		}
	})
}

// wakeStreams is called with the mutex held.
func (r *Runner) wakeStreams(site string) {
	for _, stream := range r.streams[site] {
		stream.wake()
	}
}

func (s *scoreStream) wake() {
	select {
	case s.wakeUp <- struct{}{}:
	default:
	}
}

func (r *Runner) sendAssignments(
	ctx context.Context,
	stream *scoreStream,
	authorize func(context.Context) error,
) error {
	// A site of 0.6.0 expects the node's own pings.
	pings := time.NewTimer(tick.GetDelay(protocol.PingInterval))
	defer pings.Stop()
	for isPingDue := false; ; {
		if err := authorize(ctx); err != nil {
			return err
		}
		status, assignments, answersPing := r.updateWindow(stream)
		if answersPing {
			pings.Stop()
			status.HasPeerChange = r.HasPeerChange()
		}
		var frames []any
		// Any frame serves as a ping.
		if (isPingDue && len(assignments) == 0) || answersPing || len(status.CanceledSequences) > 0 {
			frames = append(frames, status)
		}
		for _, assignment := range assignments {
			frame := protocol.AssignmentFrame{
				Assignment: r.describeAssignment(stream.site, assignment), Revision: assignment.Manifest.Revision,
			}
			stream.addExemptions(&frame, assignment.GetExemptions())
			frames = append(frames, frame)
		}
		if len(frames) > 0 {
			if err := stream.Send(frames...); err != nil {
				return err
			}
		}
		select {
		case <-stream.wakeUp:
			isPingDue = false
		case <-pings.C:
			isPingDue = true
			pings.Reset(tick.GetDelay(protocol.PingInterval))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// updateWindow removes the assignments that need no answer any more, and refills the window. It lets a stream be
// quiet only while no answer is due, so a site that has work is presumed offline after the usual silence.
func (r *Runner) updateWindow(
	stream *scoreStream,
) (status protocol.AssignmentFrame, assignments []*scheduler.Assignment, answersPing bool) {
	r.useScheduler(func(panels *scheduler.Scheduler, now time.Time) {
		isWithheld := func(sequence uint64) bool {
			assignment := panels.FindAssignment(stream.site, sequence)
			return assignment == nil || assignment.Summary == nil && r.unreadableFiles[assignment.FileDigest]
		}
		for sequence, assignment := range stream.unanswered {
			if !panels.NeedsScore(stream.site, assignment) || isWithheld(sequence) {
				delete(stream.unanswered, sequence)
				status.CanceledSequences = append(status.CanceledSequences, sequence)
			}
		}
		maps.DeleteFunc(stream.retryTimes, func(sequence uint64, _ time.Time) bool { return isWithheld(sequence) })
		for !stream.isWindowFull() {
			retry := stream.selectRetry(now)
			isExcluded := func(sequence uint64) bool {
				return stream.unanswered[sequence] != nil || isWithheld(sequence) ||
					(!stream.retryTimes[sequence].IsZero() && sequence != retry)
			}
			assignment := panels.TakeAssignment(stream.site, isExcluded, now)
			if assignment == nil {
				break
			}
			stream.unanswered[assignment.Sequence] = assignment
			assignments = append(assignments, assignment)
		}
		answersPing = stream.ping != nil
		if answersPing && len(stream.unanswered)+len(stream.retryTimes) == 0 {
			status.QuietPeriod = max(0, min(stream.ping.QuietPeriod, protocol.MaxQuietPeriod))
		}
		if status.QuietPeriod > 0 || (stream.quietPeriod > 0 && (answersPing || len(assignments) > 0)) {
			stream.AllowSilence(status.QuietPeriod)
			panels.AllowSilence(stream.site, now.Add(status.QuietPeriod))
			stream.quietPeriod = status.QuietPeriod
		}
		stream.ping = nil
	})
	return status, assignments, answersPing
}

func (r *Runner) describeAssignment(validator string, assignment *scheduler.Assignment) *protocol.Assignment {
	manifest := &assignment.Manifest
	return &protocol.Assignment{
		Sequence:      assignment.Sequence,
		Table:         manifest.Table,
		Publisher:     manifest.Site,
		ContentDigest: manifest.ContentDigest,
		CheckCount:    len(assignment.Policy.ReferenceThresholds),
		Summary:       assignment.Summary,
		FileDigest:    assignment.FileDigest,
		FileSize:      assignment.FileSize,
		Source:        r.client.Identity.Address,
		Ticket:        r.tickets.IssueTicket(validator, assignment.FileDigest.String(), time.Now().Add(ticketLifetime)),
	}
}

// receiveScores ends the stream at a score that the ledger would refuse, and with it the whole set.
func (r *Runner) receiveScores(ctx context.Context, stream *scoreStream, site protocol.Peer) error {
	for {
		var frame protocol.ScoreFrame
		if err := stream.Receive(&frame, maxScoreFrameSize); err != nil {
			return err
		}
		var assignment *scheduler.Assignment
		r.useScheduler(func(panels *scheduler.Scheduler, now time.Time) {
			panels.RecordContact(site.Name, now)
			assignment = stream.unanswered[frame.Sequence]
			if frame.ExpectsAnswer {
				stream.ping = &frame
				stream.wake()
			} else if stream.quietPeriod > 0 {
				// The score of a canceled assignment has restarted the usual timeout.
				stream.AllowSilence(stream.quietPeriod)
			}
		})
		if assignment == nil {
			continue
		}
		if frame.Score != nil {
			if err := r.verifyScore(ctx, site, assignment, *frame.Score); err != nil {
				return err
			}
		}
		r.useScheduler(func(panels *scheduler.Scheduler, now time.Time) {
			if stream.isWindowFull() || len(stream.retryTimes) > 0 {
				r.wakeStreams(site.Name)
			}
			delete(stream.unanswered, frame.Sequence)
			if frame.Score == nil {
				stream.retryTimes[frame.Sequence] = now.Add(retryDelay)
			} else if panels.NeedsScore(site.Name, assignment) {
				panels.AddScore(frame.Sequence, *frame.Score, now)
			}
		})
	}
}

func (r *Runner) verifyScore(
	ctx context.Context,
	site protocol.Peer,
	assignment *scheduler.Assignment,
	score protocol.ScoreRecord,
) error {
	if score.Validator != site.Name {
		return protocol.NewError(
			protocol.CodeForbidden,
			"%s cannot submit the score of %.80q",
			site.Name,
			score.Validator,
		)
	}
	if err := assignment.ValidateScore(score); err != nil {
		return err
	}
	_, err := r.members.FindSigner(ctx, site, assignment.RestoreScore(score).VerifySignature)
	return err
}
