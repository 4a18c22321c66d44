package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

func (s *Server) serveBackup(writer http.ResponseWriter, request *http.Request, _ protocol.Peer) error {
	if err := s.replica.WaitForReadIndex(request.Context()); err != nil {
		return err
	}
	if err := s.replica.WriteBackup(rpc.NewStreamWriter(writer), s.exchangeKey.GetFoundingPoolID()); err != nil {
		slog.Warn("a backup was interrupted", "error", err)
	}
	return nil
}

// ErrBackupInterrupted marks an error of DownloadBackup after which another attempt needs an empty output.
var ErrBackupInterrupted = errors.New("the download of the backup stalled or was interrupted")

// DownloadBackup writes a backup of the ledger to output, and verifies that it is complete.
func DownloadBackup(ctx context.Context, operator *rpc.Client, output io.Writer) error {
	var downloadError error
	_, err := rpc.RetryTransient(ctx, func(ctx context.Context) (empty protocol.Empty, _ error) {
		coordinators, err := rpc.CallLeader(ctx, operator, protocol.GetCoordinators, protocol.Empty{})
		if err != nil {
			return empty, err
		}
		return empty, operator.ReadStream(
			ctx,
			coordinators.Leader.Address,
			protocol.BackupRoute,
			func(body io.Reader) error {
				downloadError = replication.VerifyBackup(io.TeeReader(body, output))
				return nil // Output is no longer empty, so this call must not retry.
			},
		)
	})
	if downloadError != nil && !errors.As(downloadError, new(*fs.PathError)) {
		return fmt.Errorf("%w: %w", ErrBackupInterrupted, downloadError)
	}
	return errors.Join(err, downloadError)
}

// RestoreLedger makes the stopped coordinator in directory the only voter of a read-only exchange.
// The ledger is that of backup, or the coordinator's own if backup is nil, or else a storage node's
// archive. Once the coordinator runs, it replays what the archives hold beyond that.
func RestoreLedger(ctx context.Context, directory string, backup io.Reader) error {
	// Root may restore for the coordinator's user. A failed restore creates files too.
	if profile, err := pki.LoadProfile(directory); err == nil && profile.Role == protocol.RoleCoordinator {
		defer durable.InheritTreeOwner(directory, pki.DataDirectory)
	}
	s, err := Open(directory, nil)
	if err != nil {
		return err
	}
	defer s.client.Close()
	source := "a backup"
	if backup == nil {
		source = "the disk of " + s.client.Identity.Name
	}
	if err = s.refuseRunningCoordinators(ctx); err == nil {
		err = s.replica.ForceQuorum(backup, s.exchangeKey.GetFoundingPoolID(), prepareRestore(source))
	}
	if errors.Is(err, replication.ErrNoState) {
		nodes := s.listFirstArchiveHolders()
		isRestored, failures := s.loadNewestArchive(ctx, nodes, new(replication.Base), s.replica.ForceQuorumFromArchive)
		err = fmt.Errorf(
			"%w, and no storage node supplied one %q; use a surviving coordinator or a backup",
			err,
			failures.describe(),
		)
		if isRestored {
			err = nil
		}
	}
	return errors.Join(err, s.replica.Close())
}

func prepareRestore(source string) func(kv.ReadWriter) []protocol.Node {
	return func(store kv.ReadWriter) []protocol.Node {
		return ledger.BeginRestore(store, time.Now().UnixMilli(), source)
	}
}

// refuseRunningCoordinators prevents two ledgers under one pool ID. Coordinators that were stopped
// cannot form a quorum again, because their recovery must poll the restored one.
func (s *Server) refuseRunningCoordinators(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, protocol.PollTimeout)
	defer cancel()
	status, _ := s.replica.GetStatus()
	var group errgroup.Group
	for _, address := range append(s.client.GetCoordinators(), rpc.ListAddresses(status.Members)...) {
		group.Go(func() error {
			_, err := rpc.Call(ctx, s.client, address, protocol.GetCoordinators, protocol.Empty{})
			isRunning := err == nil || protocol.GetCode(err) == protocol.CodeNotLeader
			if !isRunning {
				// This call needs no certificate, which an old profile may be unable to replace.
				// Such a profile may also lack the authority that verifies the server.
				peer, _ := s.client.ProbeServer(ctx, address)
				isRunning = peer.Role == protocol.RoleCoordinator
			}
			if isRunning {
				return fmt.Errorf("the coordinator at %s is running; stop every coordinator before a restore", address)
			}
			return nil
		})
	}
	return group.Wait()
}
