package restore

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// lineageGap separates two lineages by more than the directory revisions of the earlier one, which start at its
// lineage. So revisions grow across pools, whatever the clock says.
const lineageGap = 1 << 28

// plan is what follows the staged log.
type plan struct {
	next    core.Continuation
	command ledger.Restore
	// invitation is set with command.NewPool.
	invitation *pki.Invitation
	// recoveredChanges extend the staged state by the catalogs, before command.
	recoveredChanges []kv.Change
	report           Report
	actor            protocol.Peer
	timeMs           int64
}

// makePlan refuses to continue the staged log unless the answers and the options justify that.
func (r *restorer) makePlan(ctx context.Context, answers survey) (*plan, error) {
	log, identity := r.staged, r.client.Identity
	if slices.Contains(log.Membership.Removed, identity.Name) {
		return nil, fmt.Errorf("%s was removed from the alliance; restore on another coordinator", identity.Name)
	}
	if err := r.checkBackup(); err != nil {
		return nil, err
	}
	p := &plan{
		next:    core.Continuation{Lineage: log.End.Lineage, Coordinators: r.listCoordinators()},
		command: ledger.Restore{Source: log.source.describe(), RemovedStorageNodes: r.RemovedNames},
		actor:   identity.Peer, timeMs: time.Now().UnixMilli(),
	}
	reason, err := r.findLossReason(answers)
	if err == nil {
		err = r.checkRemovedNames(answers.reports)
	}
	if err == nil && reason.text == "" {
		err = r.planSamePool(p, answers)
	} else if err == nil {
		err = r.planNewPool(ctx, p, answers, reason)
	}
	if err != nil {
		return nil, err
	}
	state := kv.NewOverlay(log.State)
	if err := p.updateState(state); err != nil {
		return nil, err
	}
	p.report.Source, p.report.Version = p.command.Source, poollog.GetVersion(state)
	p.report.RemovedStorageNodes = p.command.RemovedStorageNodes
	p.report.SilentCoordinators = listSilent(protocol.ListNames(p.next.Coordinators), answers.reports)
	return p, nil
}

// listCoordinators includes this one, which may be newer than the log.
func (r *restorer) listCoordinators() []protocol.Node {
	members := r.staged.Membership.Members
	self := protocol.Node{Name: r.client.Identity.Name, Address: r.client.Identity.Address}
	if slices.Contains(members, self) {
		return members
	}
	isReplaced := func(node protocol.Node) bool { return node.Name == self.Name || node.Address == self.Address }
	return append(slices.DeleteFunc(slices.Clone(members), isReplaced), self)
}

func (r *restorer) getVoters() recovery.Voters {
	membership := r.staged.Membership
	return recovery.Voters{
		Coordinators: excludeNames(protocol.ListNames(membership.Members), membership.Learners),
		Archives:     protocol.ListNames(membership.Archives),
	}
}

func excludeNames(names, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}

func listSilent(names []string, reports recovery.Reports) []string {
	return excludeNames(names, slices.Collect(maps.Keys(reports)))
}

// lossReason says why the staged log may lack an acknowledged command. The zero value is no reason.
type lossReason struct {
	text string
	// isProven distinguishes evidence of a loss from a lack of answers.
	isProven bool
}

// findLossReason returns no reason if the staged log holds everything that was acknowledged.
func (r *restorer) findLossReason(answers survey) (lossReason, error) {
	log, counted := r.staged, recovery.Reports{}
	isLacking := func(acknowledged protocol.ArchivePosition) bool {
		return !acknowledged.IsZero() && acknowledged.Lineage >= log.End.Lineage && !log.Contains(acknowledged)
	}
	for _, name := range slices.Sorted(maps.Keys(answers.reports)) {
		report := answers.reports[name]
		isStorage := report.Role == protocol.RoleStorage
		switch {
		case isLacking(report.Acknowledged):
			return lossReason{name + " knows of an acknowledged command that the log lacks", true}, nil
		case !report.End.IsZero() && report.End.Lineage != log.End.Lineage:
			report.IsBlank = true
		case recovery.GetEpoch(report.End.Term) == 0 && !report.End.IsZero() && !log.Contains(report.End):
			// The data may be another alliance's. A coordinator's may also end with uncommitted entries.
			report.IsBlank = report.IsBlank || isStorage
		case lacksTree(log.State, answers.trees[report.Node.Address]):
			return lossReason{"the catalog of " + name + " has versions that the log lacks", true}, nil
		case isStorage && recovery.GetEpoch(report.End.Term) == 0:
			report.IsBlank = report.End.IsZero()
		}
		counted[name] = report
	}
	switch {
	case ledger.IsRestoring(log.State):
		return lossReason{text: "an earlier release has restored this ledger, and not resumed it"}, nil
	case log.source.unusedRestore != nil:
		isProven := log.source.unusedRestore.IsLossProven
		return lossReason{"the newest log follows a restore that has not served", isProven}, nil
	case !recovery.CountVotes(r.getVoters(), counted).HasData:
		return lossReason{text: "neither most coordinators nor most storage nodes have answered with their data"}, nil
	}
	for _, name := range slices.Sorted(maps.Keys(counted)) {
		if isLacking(counted[name].VoterChange) {
			return lossReason{name + " records a change of the voters that the log lacks", true}, nil
		}
	}
	for _, name := range r.findRolledBackVoters(counted) {
		delete(counted, name)
	}
	if !recovery.CountVotes(r.getVoters(), counted).HasData {
		return lossReason{"the backup is newer than the disks, which were therefore rolled back", true}, nil
	}
	if ledger.GetLineage(log.State) != 0 && !ledger.HasActiveOperator(log.State) && r.AllowsNewPoolID {
		return lossReason{text: "no operator has redeemed the invitation of the last restore"}, nil
	}
	text, err := r.findLostCheckpoint()
	return lossReason{text, text != ""}, err
}

func (r *restorer) listStorageNames() []string {
	return protocol.ListNames(protocol.MergeNodes(ledger.ListStorageNodes(r.staged.State)))
}

func (r *restorer) checkRemovedNames(reports recovery.Reports) error {
	names := r.listStorageNames()
	for _, name := range r.RemovedNames {
		if _, hasAnswered := reports[name]; hasAnswered {
			return fmt.Errorf("%s answers, so it is not destroyed; omit it from --remove", name)
		}
		if !slices.Contains(names, name) {
			return fmt.Errorf("--remove names %.80q; the storage nodes are %s", name, strings.Join(names, ","))
		}
	}
	return nil
}

// listRetiredNames returns the running storage nodes that missed a retirement in the staged log. Their logs end before
// it, so the restore needs no report from them. They keep their votes, and the restored coordinator reissues their
// certificates before its first epoch change.
func (r *restorer) listRetiredNames(answers survey) (names []string) {
	status := ledger.GetKeyStatus(r.staged.State)
	for _, member := range status.Members {
		if member.Role == protocol.RoleStorage && slices.Contains(answers.untrustedNames, member.Name) &&
			member.Generation < status.History.GetOldestTrustedGeneration() {
			names = append(names, member.Name)
		}
	}
	return names
}

// listUntrustedStorageNames returns the running storage nodes from which a new pool needs no report. It keeps them, and
// its coordinator reissues their certificates. With a backup, those may be expired too, as in old copies of profiles.
func (r *restorer) listUntrustedStorageNames(answers survey) []string {
	if !r.AllowsNewPoolID || r.BackupPath == "" {
		return r.listRetiredNames(answers)
	}
	return slices.DeleteFunc(r.listStorageNames(), func(name string) bool {
		return !slices.Contains(answers.untrustedNames, name)
	})
}

// planSamePool keeps the votes of the silent storage nodes that were not removed, so that every later majority meets
// one which old coordinators could gather.
func (r *restorer) planSamePool(p *plan, answers survey) error {
	reports := answers.reports
	if err := answers.checkFailures(r.listRetiredNames(answers)); err != nil {
		return err
	}
	if err := r.assignCoordinatorVotes(p, reports); err != nil {
		return err
	}
	p.next.Archives = slices.DeleteFunc(slices.Clone(r.staged.Membership.Archives), func(node protocol.Node) bool {
		return slices.Contains(r.RemovedNames, node.Name)
	})
	if len(p.next.Archives) == 0 {
		return r.assignAnsweringArchives(p, reports, nil)
	}
	// The coordinator's first epoch change would wait for the same nodes.
	tally := recovery.CountVotes(recovery.Voters{Archives: protocol.ListNames(p.next.Archives)}, reports)
	if silent := excludeNames(tally.Silent, r.listRetiredNames(answers)); len(silent) > 0 && !tally.IsRecovered {
		return fmt.Errorf("the storage nodes %s do not answer; start them, or, if they are destroyed, name them in "+
			"--remove", strings.Join(silent, ","))
	}
	return nil
}

// assignCoordinatorVotes keeps the vote of each coordinator that has answered with data. Otherwise those could
// continue their own logs without the entries that this one commits meanwhile.
func (r *restorer) assignCoordinatorVotes(p *plan, reports recovery.Reports) error {
	self, voters := r.client.Identity.Name, r.getVoters().Coordinators
	keptNames := slices.DeleteFunc(slices.Clone(voters), func(name string) bool {
		report, hasAnswered := reports[name]
		return name != self && (!hasAnswered || report.IsBlank || report.End.Lineage != p.next.Lineage)
	})
	switch silent := listSilent(voters, reports); {
	case r.ForcesQuorum || r.BackupPath != "":
	case 2*len(keptNames) > len(voters):
		keptNames = voters
	case len(silent) > 0:
		return fmt.Errorf(
			"the coordinators %s do not answer; start them, or, if they are destroyed, use --force-quorum",
			strings.Join(silent, ","),
		)
	}
	p.next.Learners = excludeNames(protocol.ListNames(p.next.Coordinators), append(keptNames, self))
	return nil
}

// assignAnsweringArchives falls back on the nodes in untrustedNames.
func (r *restorer) assignAnsweringArchives(p *plan, reports recovery.Reports, untrustedNames []string) error {
	_, targets := ledger.ListStorageNodes(r.staged.State)
	p.next.Archives = slices.DeleteFunc(slices.Clone(targets), func(node protocol.Node) bool {
		return reports[node.Name].Role != protocol.RoleStorage
	})
	if len(p.next.Archives) == 0 {
		p.next.Archives = slices.DeleteFunc(slices.Clone(targets), func(node protocol.Node) bool {
			return !slices.Contains(untrustedNames, node.Name)
		})
	}
	if len(p.next.Archives) == 0 {
		return fmt.Errorf("none of the storage nodes %v answers; start at least one, if need be with an empty disk",
			targets)
	}
	return nil
}

// assignNewPoolStorageNodes removes the silent nodes, and repeats the removals that only the profile records.
func (r *restorer) assignNewPoolStorageNodes(p *plan, answers survey) error {
	formerNames := r.node.ListFormerArchives(r.staged.StagedLog)
	reports := maps.Clone(answers.reports)
	for _, name := range formerNames {
		delete(reports, name)
	}
	untrustedNames := excludeNames(r.listUntrustedStorageNames(answers), formerNames)
	p.command.RemovedStorageNodes = excludeNames(listSilent(r.listStorageNames(), reports), untrustedNames)
	err := r.assignAnsweringArchives(p, reports, untrustedNames)
	if err != nil && len(formerNames) > 0 {
		return fmt.Errorf("%w; the profile records the later removal of %s, so delete its replica-voters to admit "+
			"those nodes again", err, strings.Join(formerNames, ","))
	}
	return err
}

func (r *restorer) planNewPool(ctx context.Context, p *plan, answers survey, loss lossReason) error {
	reports, reason := answers.reports, loss.text
	if !r.AllowsNewPoolID {
		if silent := recovery.CountVotes(r.getVoters(), reports).Silent; len(silent) > 0 {
			reason += "; there is no answer from " + strings.Join(silent, ",")
		}
		return fmt.Errorf("the ledger may lack acknowledged commands, because %s; start every node that has its disk, "+
			"or use --allow-new-pool-id, after which every member must join again", reason)
	}
	lineage := uint64(p.timeMs)
	for name, report := range reports {
		if report.HasLeader {
			return fmt.Errorf("%s has a leader; stop every coordinator before the pool ID changes", name)
		}
		lineage = max(
			lineage,
			max(report.End.Lineage, report.Acknowledged.Lineage, report.VoterChange.Lineage)+lineageGap,
			answers.getCatalogLineage(report.Node)+lineageGap,
		)
	}
	p.next.Lineage = max(lineage, r.staged.End.Lineage+lineageGap, ledger.GetRevision(r.staged.State)+lineageGap)
	p.next.Learners = excludeNames(protocol.ListNames(p.next.Coordinators), []string{p.actor.Name})
	// The rest of the plan applies to the recovered state.
	r, err := r.extendStagedLog(ctx, p, answers)
	if err != nil {
		return err
	}
	if err := r.assignNewPoolStorageNodes(p, answers); err != nil {
		return err
	}
	p.next.Restore = r.staged.DescribeRestore(reports, p.next.Archives)
	p.next.Restore.IsLossProven = loss.isProven
	poolID, identity := pki.GeneratePoolID(), r.client.Identity
	poolKey, err := identity.GetExchangeKey().GetPoolKey(poolID)
	if err != nil {
		return err
	}
	operator := protocol.Peer{Name: r.OperatorName, Role: protocol.RoleOperator}
	p.invitation = new(identity.NewInvitation(operator, rpc.ListAddresses(p.next.Coordinators)))
	p.invitation.Profile.PoolKey, p.invitation.IsRenewal, p.invitation.ReplacesKey = poolKey, true, true
	p.invitation.StorageAddresses = rpc.ListAddresses(p.next.Archives)
	p.command.NewPool = &ledger.NewPool{
		ID: poolID, Key: poolKey, Lineage: p.next.Lineage, Reason: reason,
		Operator: operator.Name, TokenDigest: p.invitation.NewRequest(budget.Budget{}).TokenDigest,
	}
	p.report.Reason, p.report.NewPoolKey = reason, poolKey
	for _, state := range ledger.ListPanels(r.staged.State) {
		p.report.RejectedReleases = append(p.report.RejectedReleases, state.Manifest.Site+"/"+state.Manifest.ReleaseID)
	}
	p.report.TileCount = len(listTiles(r.staged.State))
	return nil
}

func (p *plan) updateState(state kv.ReadWriter) error {
	for _, change := range p.recoveredChanges {
		if change.NewValue == nil {
			state.Delete([]byte(change.Key))
		} else {
			state.Set([]byte(change.Key), change.NewValue)
		}
	}
	if err := p.prepareState(state); err != nil {
		return err
	}
	return ledger.Apply(state, ledger.EncodeCommand(p.actor, p.timeMs, p.command)).Err
}

// prepareState raises the cluster version, because only nodes that support it take part in epochs. It is idempotent.
func (p *plan) prepareState(state kv.ReadWriter) error {
	if !slices.Equal(ledger.GetDirectory(state).Coordinators, p.next.Coordinators) {
		ledger.SetCoordinators(state, p.next.Coordinators, protocol.Attribution{})
	}
	raise := ledger.RaiseClusterVersion{
		Version: protocol.ClusterVersion5, Coordinators: protocol.ListNames(p.next.Coordinators),
	}
	return ledger.Apply(state, ledger.EncodeCommand(p.actor, p.timeMs, raise)).Err
}
