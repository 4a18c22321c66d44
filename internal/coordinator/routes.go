package coordinator

import (
	"context"
	"net/http"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// registerRoutes adds every endpoint, grouped by the file that holds its handler. Package protocol
// declares which roles may call each.
func (s *Server) registerRoutes() {
	// announcements.go
	announcements := rpc.NewRouter(s.authorizeAnnouncement)
	rpc.Handle(announcements, protocol.AnnounceStorageNode, s.receiveAnnouncement)
	s.router.Handle(protocol.AnnounceStorageNode.Path, announcements)

	// audit.go
	rpc.Handle(s.router, protocol.GetTrailHead, s.getTrailHead)
	rpc.Handle(s.router, protocol.ListEvents, s.listEvents)

	// backup.go
	s.router.HandleRoute(http.MethodGet, protocol.BackupRoute, s.serveBackup)

	// tiles.go
	rpc.Handle(s.router, protocol.ListTiles, s.listTiles)
	rpc.Handle(s.router, protocol.GetTile, s.getTile)
	rpc.Handle(s.router, protocol.RestoreTile, s.restoreTile)

	// blocks.go
	rpc.Handle(s.router, protocol.SubmitBlock, s.submitBlock)

	// Commands of sites.
	handleCommand(
		s,
		protocol.ChargeArtifactWithinCap,
		func(charge protocol.CappedCharge) ledger.ChargeArtifactWithinCap {
			return ledger.ChargeArtifactWithinCap(charge)
		},
	)

	// cluster_version.go
	rpc.Handle(s.router, protocol.GetReplicaReport, s.getReplicaReport)

	// directory.go
	rpc.Handle(s.router, protocol.WatchLeader, s.watchLeader)
	s.router.HandleRoute(http.MethodPost, protocol.GetDirectory.Route, rpc.NewCallHandler(s.getDirectory))
	s.router.HandleRoute(http.MethodPost, protocol.CopyDirectory.Route, rpc.NewCallHandler(s.copyDirectory))

	// keys.go
	rpc.ServeKeyHistory(s.router, s.client.Identity)
	rpc.Handle(s.router, protocol.StoreSecrets, s.storeSecrets)
	rpc.Handle(s.router, protocol.GetSecretsGeneration, s.getSecretsGeneration)
	rpc.Handle(s.router, protocol.ChangeKeys, s.changeKeys)
	rpc.Handle(s.router, protocol.ReissueCertificate, s.reissueCertificate)
	rpc.Handle(s.router, protocol.GetKeyStatus, s.getKeyStatus)
	handleWithCertificate(s, protocol.ConfirmGeneration, s.confirmGeneration)

	// panels.go
	rpc.Handle(s.router, protocol.ClaimPanels, s.claimPanels)
	rpc.Handle(s.router, protocol.GetPolicy, s.getPolicy)
	rpc.Handle(s.router, protocol.CountTiles, s.countTiles)

	// member_list.go
	handleLimited(s, protocol.ListMembers, s.listMembers)
	handleCommand(
		s,
		protocol.CancelInvitation,
		func(name string) ledger.CancelInvitation { return ledger.CancelInvitation(name) },
	)

	// members.go
	rpc.Handle(s.router, protocol.Join, s.joinAlliance)
	handleWithCertificate(s, protocol.RenewCertificate, s.renewCertificate)

	// membership.go
	rpc.Handle(s.router, protocol.AddCoordinator, s.addCoordinator)
	rpc.Handle(s.router, protocol.RemoveCoordinator, s.removeCoordinator)
	rpc.Handle(s.router, protocol.GetCoordinators, s.getCoordinators)

	// operator.go
	handleCommand(
		s,
		protocol.Invite,
		func(request protocol.InviteRequest) ledger.Invite { return ledger.Invite(request) },
	)
	handleCommand(
		s,
		protocol.ReplaceKey,
		func(request protocol.InviteRequest) ledger.ReplaceKey { return ledger.ReplaceKey(request) },
	)
	handleCommand(
		s,
		protocol.SetLimits,
		func(request protocol.Limits) ledger.SetLimits { return ledger.SetLimits(request) },
	)
	handleCommand(s, protocol.SetSuspension, func(request protocol.Suspension) ledger.SetSuspension {
		request.IgnoresCalibrations = request.IsSuspended
		return ledger.SetSuspension(request)
	})
	handleCommand(
		s,
		protocol.SetColluderCount,
		func(request protocol.Tolerance) ledger.SetColluderCount { return ledger.SetColluderCount(request) },
	)
	handleCommand(
		s,
		protocol.Recall,
		func(request protocol.RecallRequest) ledger.Recall { return ledger.Recall(request) },
	)
	handleCommand(s, protocol.SetTableMembership, func(r protocol.TableMembershipRequest) ledger.SetTableMembership {
		return ledger.SetTableMembership(r)
	})
	handleCommand(s, protocol.SetZones, func(zones protocol.Zones) ledger.SetZones { return ledger.SetZones(zones) })
	rpc.Handle(s.router, protocol.AddTable, s.addTable)
	rpc.Handle(s.router, protocol.AlterTable, s.alterTable)

	// pool.go
	rpc.Handle(s.router, protocol.GetLatest, s.getLatest)
	rpc.Handle(s.router, protocol.GetCheckpoint, s.getCheckpoint)
	handleLimited(s, protocol.GetPage, s.getPage)
	handleLimited(s, protocol.GetLogIndex, s.getLogIndex)

	// readers.go
	rpc.Handle(s.router, protocol.GetReaderDirectory, s.getReaderDirectory)

	// recovery.go
	rpc.Handle(s.router, protocol.PollArchive, s.pollArchive)
	leaderless := rpc.NewRouter(func(context.Context, protocol.Caller) error { return nil })
	leaderless.HandleRoute(http.MethodPost, protocol.DeclareLost.Route, s.serveDeclareLost)
	s.router.Handle(protocol.DeclareLost.Path, leaderless)

	// releases.go
	handleCommand(
		s,
		protocol.ChargeArtifact,
		func(charge protocol.Charge) ledger.ChargeArtifact { return ledger.ChargeArtifact(charge) },
	)
	rpc.Handle(s.router, protocol.CheckUpload, s.checkUpload)
	rpc.Handle(s.router, protocol.GetStoredBytes, s.getStoredBytes)
	rpc.Handle(s.router, protocol.AdmitUploads, s.admitUploads)
	handleLimited(s, protocol.GetAccount, s.getAccount)
	handleLimited(s, protocol.GetAccountPage, s.getAccountPage)
	rpc.Handle(s.router, protocol.GetSiteAccount, s.getSiteAccount)
	rpc.Handle(s.router, protocol.GetRelease, s.getRelease)
	handleLimited(s, protocol.ListReleases, s.listReleases)

	handleCommand(
		s,
		protocol.ConfirmCharges,
		func(request protocol.ChargeConfirmation) ledger.ConfirmCharges { return ledger.ConfirmCharges(request) },
	)

	// site_health.go
	handleLimited(s, protocol.GetPublishingProblems, s.getPublishingProblems)

	// status.go
	rpc.Handle(s.router, protocol.GetStatus, s.getStatus)

	// restore.go
	rpc.Handle(s.router, protocol.VerifyPool, s.verifyPool)

	// storage.go
	handleCommand(
		s,
		protocol.RegisterModel,
		func(model protocol.ModelRegistration) ledger.RegisterModel { return ledger.RegisterModel(model) },
	)
	handleCommand(
		s,
		protocol.ReplaceLayouts,
		func(replacements []protocol.LayoutReplacement) ledger.ReplaceLayouts { return replacements },
	)
	handleCommand(s, protocol.AbandonFiles, func(attempts []protocol.Attempt) ledger.AbandonFiles { return attempts })
	handleCommand(s, protocol.AbandonLostFiles,
		func(files []protocol.Abandonment) ledger.AbandonLostFiles { return files })
	rpc.Handle(s.router, protocol.ListPendingBatches, s.listPendingBatches)
	handleCommand(s, protocol.SkipLostFiles, func(attempts []protocol.Attempt) ledger.SkipLostFiles { return attempts })
	handleCommand(s, protocol.AbortAttempts, func(attempts []protocol.Attempt) ledger.AbortAttempts { return attempts })
	s.router.HandleRoute(http.MethodPost, protocol.GetCatalogChanges.Route, rpc.NewCallHandler(s.getCatalogChanges))
	s.router.HandleRoute(http.MethodPost, protocol.GetRelayedChanges.Route, rpc.NewCallHandler(s.getRelayedChanges))

	// storage_membership.go
	rpc.Handle(s.router, protocol.ChangeStorageNodes, s.changeStorageNodes)
}
