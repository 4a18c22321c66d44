package agent

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/diagnosis"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// checkStorageNodes fails unless a node that this site reaches could store a batch.
func (s *Status) checkStorageNodes(ctx context.Context, client *rpc.Client, nodes []protocol.Node) {
	ctx, cancel := context.WithTimeout(ctx, statusCallTimeout)
	defer cancel()
	problems := make([]string, len(nodes))
	callErrors := make([]error, len(nodes))
	var probes sync.WaitGroup
	for index, node := range nodes {
		probes.Go(func() {
			problems[index], callErrors[index] = rpc.CallNode(ctx, client, node, protocol.GetWriteProblem,
				protocol.Empty{})
		})
	}
	probes.Wait()
	var unreachable, answers []string
	for index, node := range nodes {
		if callErrors[index] != nil {
			unreachable = append(unreachable, node.Address)
		} else {
			answers = append(answers, problems[index])
		}
	}
	switch {
	case len(answers) == 0:
		s.addFinding(LevelFailure, "storage nodes", "none answers (%v); allow outbound TCP to %v",
			callErrors[0], unreachable)
	case !slices.Contains(answers, ""):
		s.addFinding(LevelFailure, "storage nodes", "%s", answers[0])
	case len(unreachable) > 0:
		s.addFinding(LevelWarning, "storage nodes", "%v do not answer; check the firewall, or tell the operator",
			unreachable)
	default:
		s.addFinding(LevelOK, "storage nodes", "all %d answer", len(nodes))
	}
}

func (s *Status) checkTables(
	ctx context.Context, client *rpc.Client, site *state.Site, directory *protocol.Directory, account protocol.Account,
) {
	callContext, cancel := context.WithTimeout(ctx, statusCallTimeout)
	defer cancel()
	problems, err := rpc.CallLeader(callContext, client, protocol.GetPublishingProblems, protocol.Empty{})
	if err != nil {
		s.addFinding(LevelFailure, "exchange", "%v", err)
	}
	for _, problem := range problems.Exchange {
		s.addFinding(LevelFailure, "exchange", "%s", problem)
	}
	for _, table := range directory.Tables {
		if err := table.CheckMember(client.Identity.Name); err != nil {
			s.addFinding(LevelWarning, "table "+table.Name, "%v", err)
			continue
		}
		s.checkTable(site, directory, table.Name, account, problems)
		s.checkRevisions(site, table.Name)
		s.checkListedRevisions(site, &table)
		if membership := directory.GetMembership(&table); !membership.IsOpen() {
			s.addFinding(LevelOK, "members of "+table.Name, "%d sites, at a colluder count of %d",
				len(membership.Members), membership.ColluderCount)
		}
	}
	viewProblems, err := diagnosis.FindViewProblems(ctx, client, directory.StorageNodes, diagnosis.RefitTimeout)
	if err != nil {
		s.addFinding(LevelFailure, "default view", "%v", err)
	}
	for _, table := range directory.Tables {
		if problem := viewProblems[table.Name]; problem != "" && table.MemberSet.HasMember(client.Identity.Name) {
			s.addFinding(LevelFailure, "view of "+table.Name, "%s", problem)
		}
	}
}

func (s *Status) checkTable(
	site *state.Site,
	directory *protocol.Directory,
	table string,
	account protocol.Account,
	problems protocol.PublishingProblems,
) {
	subject := "table " + table
	artifacts, err := site.ListArtifacts()
	if err != nil {
		s.addFinding(LevelFailure, subject, "%v", err)
		return
	}
	for _, artifact := range artifacts {
		if artifact.Table == table && artifact.HeaderError != nil {
			s.addFinding(LevelWarning, subject, "a %s is unusable: %v", artifact.Kind, artifact.HeaderError)
		} else if err := checkAnnounced(site, artifact); err != nil && artifact.Table == table {
			s.addFinding(LevelWarning, subject, "%s", protocol.ConvertError(err).Message)
		}
	}
	localCap, err := site.GetCap()
	if err != nil {
		s.addFinding(LevelFailure, subject, "%v", err)
		return
	}
	_, references := selectArtifacts(site, artifacts, table, protocol.ArtifactReference, account, localCap)
	if len(references) > 0 {
		if _, err := site.LoadArtifact(references[len(references)-1].ID); err != nil {
			s.addFinding(LevelFailure, subject, "this site scores no batch without its reference: %v", err)
		}
	}
	generators, usable := selectArtifacts(site, artifacts, table, protocol.ArtifactGenerator, account, localCap)
	if len(generators) == 0 {
		s.addFinding(LevelWarning, subject, "no generator; run 'cirrus site check', then 'cirrus site train'")
		return
	}
	generators, delay := selectAnnounced(site, generators)
	if len(generators) == 0 {
		s.addFinding(LevelFailure, subject, "%s", protocol.ConvertError(delay).Message)
		return
	}
	usable, _ = selectAnnounced(site, usable)
	newest := generators[len(generators)-1]
	if len(usable) == 0 {
		s.addFinding(
			LevelFailure,
			subject,
			"no generator fits under the exchange's cap (%v) and the local one (%v); ask the operator to raise the exchange's, "+
				"or raise the local one with 'cirrus site configure'",
			account.Cap,
			localCap,
		)
		return
	}
	isOpen := func(key tableRevision) bool { return key.isOpenIn(directory) }
	active := selectDefault(usable, isOpen)
	tableSchema, err := site.LoadRevision(table, active.Revision)
	var stored *state.Artifact
	if err == nil {
		stored, err = site.LoadArtifact(active.ID)
	}
	if err == nil && len(tableSchema.Constraints) > 0 {
		_, err = loadValidGenerator(tableSchema, stored.Model)
	}
	switch blockReason := account.BlockedGenerators[active.ID.String()]; {
	case err != nil:
		s.addFinding(LevelFailure, subject, "%v", err)
	case blockReason != "":
		s.addFinding(LevelFailure, subject, "%s", blockReason)
	case problems.Tables[table] != "":
		s.addFinding(LevelFailure, subject, "%s", problems.Tables[table])
	case problems.FreeQuotaBytes != nil &&
		*problems.FreeQuotaBytes < int64(batchfile.ComputeMaxViewSize(tableSchema, batch.DefaultRowCount)):
		s.addFinding(LevelFailure, subject, "the %d bytes that remain of the site's quota may not hold a batch; "+
			"ask the operator to run 'cirrus alliance set-cap --quota-gib'", *problems.FreeQuotaBytes)
	case !isOpen(getTableRevision(active)):
		s.addFinding(LevelWarning, subject, "revision %d takes no releases until more sites have trained on it",
			active.Revision)
	case !isOpen(getTableRevision(newest)):
		s.addFinding(LevelWarning, subject, "publishing from generator %.12s of revision %d, until more sites have "+
			"trained on revision %d", active.ID, active.Revision.GetNumber(), newest.Revision)
	case active.ID != newest.ID:
		s.addFinding(LevelWarning, subject, "the newest generator is over a cap, so schedules use %.12s; "+
			"pass it to 'cirrus site publish --generator'", active.ID)
	default:
		s.addFinding(LevelOK, subject, "ready to publish")
	}
}

// checkRevisions shows what the hospital would approve.
func (s *Status) checkRevisions(site *state.Site, table string) {
	approved, err := site.LoadApprovedSchema(table)
	var descriptions []string
	if err == nil {
		descriptions, err = site.DescribeLaterRevisions(approved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.addFinding(LevelFailure, "schema of "+table, "%v", err)
	}
	for _, description := range descriptions {
		s.addFinding(
			LevelWarning,
			"schema of "+table,
			"%s; 'cirrus site train --accept-revision' approves it",
			description,
		)
	}
}

// checkListedRevisions reports the first revision that a restore of the exchange has lost or replaced.
func (s *Status) checkListedRevisions(site *state.Site, table *protocol.Table) {
	schemas, _ := site.LoadRevisions(table.Name) // checkRevisions reports the error.
	for index, cached := range schemas {
		listed, err := table.SelectRevision(protocol.NewSchemaRevision(index + 1))
		if err != nil {
			s.addFinding(LevelFailure, "schema of "+table.Name, "the exchange lacks revision %d; ask the operator to "+
				"repeat its 'cirrus alliance alter-table' with the same file", index+1)
			return
		}
		if parsed, err := kind.ParseSchema([]byte(listed.Schema)); err != nil || parsed.Digest() != cached.Digest() {
			s.addFinding(
				LevelFailure,
				"schema of "+table.Name,
				"the exchange lists another revision %d than this site "+
					"holds, so the site can use only earlier ones",
				index+1,
			)
			return
		}
	}
}

// selectArtifacts returns the artifacts of one table and kind, and those of them that both caps cover.
func selectArtifacts(
	site *state.Site, artifacts []state.ArtifactInfo, table string, kind protocol.ArtifactKind,
	account protocol.Account, localCap budget.Cap,
) (selected, usable []state.ArtifactInfo) {
	// An unreadable file fails the agent's reconciliation too, which reports it.
	unconfirmed, _ := site.LoadUnconfirmedCharges(account.Charges)
	spent := protocol.SumCharges(slices.Concat(account.Charges, unconfirmed)...)
	for _, artifact := range artifacts {
		if artifact.Kind != kind || artifact.Table != table {
			continue
		}
		selected = append(selected, artifact)
		isOwnCharge := func(charge protocol.Charge) bool { return charge.ArtifactID == artifact.ID }
		total := spent
		if !slices.ContainsFunc(unconfirmed, isOwnCharge) {
			total = total.Add(protocol.SumCharges(newCharge(artifact)))
		}
		if slices.ContainsFunc(account.Charges, isOwnCharge) ||
			(!total.Exceeds(account.Cap) && !total.Exceeds(localCap)) {
			usable = append(usable, artifact)
		}
	}
	return selected, usable
}
