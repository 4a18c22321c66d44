package coordinator

import (
	"context"
	"errors"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/restore"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// RestoreLedger runs a restore on the stopped coordinator in directory.
func RestoreLedger(ctx context.Context, directory string, options restore.Options) (*restore.Report, error) {
	// Root may restore for the coordinator's user. A failed restore creates files too.
	if profile, err := profilestore.Load(directory); err == nil && profile.Role == protocol.RoleCoordinator {
		defer durable.InheritTreeOwner(directory, profilestore.DataDirectory)
	}
	s, err := Open(directory, nil)
	if err != nil {
		return nil, err
	}
	defer s.client.Close()
	report, err := restore.Run(ctx, s.client, s.replica.GetOfflineNode(), options)
	s.background.Wait()
	return report, errors.Join(err, s.replica.Close())
}

// verifyPool verifies no signature, because it changes nothing.
func (s *Server) verifyPool(
	ctx context.Context, _ protocol.Peer, request protocol.VerifyPoolRequest,
) (protocol.PoolReport, error) {
	if _, err := s.replica.Propose(ctx, nil); err != nil {
		return protocol.PoolReport{}, err
	}
	return readLinearizable(ctx, s, withHistory(ctx, s, func(store kv.Reader) (protocol.PoolReport, error) {
		report := protocol.PoolReport{
			Version:          poollog.GetVersion(store),
			UnconfirmedSites: ledger.ListUnconfirmedSites(store), RevokedMembers: ledger.ListRevokedMembers(store),
			InvalidInvitations: ledger.ListInvalidInvitations(store, request.TokenDigests, time.Now().UnixMilli()),
		}
		for _, checkpoint := range request.Checkpoints {
			if err := checkCheckpoint(store, checkpoint); err != nil {
				return report, err
			}
		}
		return report, nil
	}))
}

func checkCheckpoint(store kv.Reader, checkpoint string) error {
	expected, err := poollog.ParseCheckpoint(checkpoint)
	if err != nil {
		return protocol.NewError(protocol.CodeInvalid, "%v", err)
	}
	if actual, err := poollog.GetTree(
		store,
		min(expected.N, poollog.GetVersion(store)),
	); err != nil ||
		actual == expected {
		return err
	}
	advice := "stop every coordinator, and run 'cirrus alliance restore' with that --checkpoint and --allow-new-pool-id"
	if poolID := poollog.GetNewPoolID(store); poolID != "" && !strings.HasPrefix(checkpoint, poolID+"\n") {
		advice = "it belongs to an earlier pool ID"
	}
	return protocol.NewError(protocol.CodeConflict,
		"the exchange is writable, but the pool log lacks a checkpoint of version %d; %s", expected.N, advice)
}
