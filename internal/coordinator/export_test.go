package coordinator

import (
	"bytes"
	"context"
	"errors"
	"io"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// RestoreWithoutBaseline leaves the state with which release 0.5.0 began a restore from backup.
func RestoreWithoutBaseline(directory string, backup io.Reader) error {
	s, err := Open(directory, nil)
	if err != nil {
		return err
	}
	defer s.client.Close()
	err = s.replica.ForceQuorum(backup, s.exchangeKey.GetFoundingPoolID(), func(store kv.ReadWriter) []protocol.Node {
		return prepareRestore("a backup")(baselineFilter{store})
	})
	return errors.Join(err, s.replica.Close())
}

// RestoreWithoutOutcome leaves the state with which release 0.5.0 ended a replay that found no archive newer than
// backup.
func RestoreWithoutOutcome(ctx context.Context, directory string, backup io.Reader) error {
	if err := RestoreWithoutBaseline(directory, backup); err != nil {
		return err
	}
	s, err := Open(directory, nil)
	if err != nil {
		return err
	}
	defer s.client.Close()
	ctx, cancel := context.WithCancel(ctx)
	runError := make(chan error, 1)
	go func() { runError <- s.replica.Run(ctx) }()
	err = s.replica.FinishRollForward()
	cancel()
	return errors.Join(err, <-runError, s.replica.Close())
}

type baselineFilter struct{ kv.ReadWriter }

func (f baselineFilter) Set(key, value []byte) {
	if !bytes.Contains(key, []byte("restore-baseline")) {
		f.ReadWriter.Set(key, value)
	}
}

// IsLeaderWithWrongClock runs one check of monitorClock.
func (s *Server) IsLeaderWithWrongClock(ctx context.Context) bool {
	_, isWrong := s.isLeaderWithWrongClock(ctx)
	return isWrong
}

// HasDriver reports that startDriver has run for the current term.
func (s *Server) HasDriver() bool { return s.driver.Load() != nil }

// HasRecoveredUnderLeader reports that the replica may vote, and knows a leader.
func (s *Server) HasRecoveredUnderLeader() bool {
	status, _ := s.replica.GetStatus()
	return status.IsRecovered && status.Leader.Name != ""
}

// ExpectArchives repeats the step with which a leader begins its term.
func (s *Server) ExpectArchives() { s.expectArchives() }

// RecordArchivePoll starts the archive deadline of the named storage node.
func (s *Server) RecordArchivePoll(nodeName string) {
	s.replica.RecordArchiveSync(nodeName, 1, s.loadDirectory().Directory)
}

// HasReportedMemberships reports that another node has shown storage memberships to this process.
func (s *Server) HasReportedMemberships() bool { return s.history.reportedMemberships.Load() != nil }
