package runner

import (
	"context"
	"errors"
	"path/filepath"
	"reflect"
	"sync"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// recorder makes the reads that the checker needs, and records their results.
type recorder struct {
	*history.Recorder
	// entries maps a log index to the *protocol.Entry that was first read there.
	entries sync.Map
}

func openRecorder(outputDirectory string, run *history.Run) (*recorder, error) {
	opened, err := history.OpenRecorder(filepath.Join(outputDirectory, history.FileName), history.NewClock(run))
	if err != nil {
		return nil, err
	}
	return &recorder{Recorder: opened}, nil
}

// readStatus returns nil if the release does not exist.
func (r *recorder) readStatus(
	ctx context.Context,
	siteClient *rpc.Client,
	request protocol.ReleaseRequest,
) (*protocol.Release, error) {
	start := r.GetTime()
	release, err := rpc.CallLeader(ctx, siteClient, protocol.GetRelease, request)
	event := history.Status{
		Interval:   r.EndInterval(start),
		ReleaseKey: history.ReleaseKey{Site: siteClient.Identity.Name, ReleaseID: request.ReleaseID},
	}
	if err == nil {
		event.Release = &release
	} else if protocol.GetCode(err) != protocol.CodeNotFound {
		return nil, err
	}
	r.RecordEvent(event)
	return event.Release, nil
}

func (r *recorder) readAccount(ctx context.Context, siteClient *rpc.Client) error {
	start := r.GetTime()
	account, err := rpc.CallLeader(ctx, siteClient, protocol.GetAccount, protocol.Empty{})
	if err == nil {
		r.RecordEvent(history.Account{Interval: r.EndInterval(start), Site: siteClient.Identity.Name, Account: account})
	}
	return err
}

func (r *recorder) readLatest(ctx context.Context, pool *client.Client, minVersion int64) (*client.Version, error) {
	start := r.GetTime()
	version, err := pool.WaitForVersion(ctx, minVersion)
	if err == nil {
		r.RecordEvent(history.LatestRead{Interval: r.EndInterval(start), Version: version.Number})
	}
	return version, err
}

// recordEntry omits repeated reads of an equal entry.
func (r *recorder) recordEntry(entry *protocol.Entry) {
	if first, isKnown := r.entries.LoadOrStore(entry.Index, entry); !isKnown || !reflect.DeepEqual(first, entry) {
		now := r.EndInterval(0)
		r.RecordEvent(history.Entry{Runner: now.Runner, Time: now.End, Entry: *entry})
	}
}

// classifyReadError relies on package rpc, whose retries end every network failure with a
// protocol.Error. Any other error of a read comes from verifying the answer.
func classifyReadError(err error) history.Outcome {
	outcome := history.NewOutcome(err)
	if err != nil && !errors.As(err, new(*protocol.Error)) && !errors.Is(err, context.Canceled) &&
		!errors.Is(err, context.DeadlineExceeded) {
		outcome.Code = history.CodeUnverifiable
	}
	return outcome
}
