package audit

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

func (v *verifier) checkEvent(event *protocol.Event) error {
	v.TimeMs = event.TimeMs
	v.addAction(event)
	if event.ClusterVersion > v.ClusterVersion {
		v.ClusterVersion = event.ClusterVersion
		v.invalidatePolicies()
	}
	if event.ClusterVersion >= protocol.ClusterVersion2 {
		v.EntryFormat = protocol.EntryFormat
	}
	switch {
	case event.Restore != "":
		return v.checkRestore(event)
	case event.Submission != nil:
		return v.checkSubmission(event)
	case event.Scores != nil:
		return v.checkScores(event)
	case event.Verdict != nil:
		return v.checkSanction(event)
	case event.Entry != nil:
		v.addDeviations(event.Deviations)
		return v.addEntry(event.Entry)
	case event.Policy != nil:
		return v.addPolicy(event)
	case event.Limits != nil:
		return v.setLimits(event.Limits)
	case event.Charge != nil:
		return v.addCharge(event)
	case event.Member != nil && event.Member.Role == protocol.RoleSite:
		return v.addSite(event.Member)
	case event.NewKey != nil:
		return v.addSigningKey(event.NewKey)
	case event.Suspension != nil:
		v.setSuspension(event.Suspension)
	case event.Table != nil:
		return v.addTable(event.Table)
	case event.Alteration != nil:
		return v.alterTable(event.Alteration)
	case event.NewChecks != nil:
		return v.updateChecks(event.NewChecks)
	case event.MemberSet != nil:
		return v.setMemberSet(event.MemberSet)
	case event.Tolerance != nil:
		v.ColluderCount = event.Tolerance.ColluderCount
		v.invalidatePolicies()
		for _, table := range v.Tables {
			v.updateOpenRevisions(table)
		}
	}
	return nil
}

func (v *verifier) findSite(name string) (*SiteReport, error) {
	if v.Sites[name] == nil {
		return nil, fmt.Errorf("site %q has not joined", name)
	}
	return v.Sites[name], nil
}

func (v *verifier) addSite(member *protocol.Member) error {
	if v.Sites[member.Name] != nil {
		return fmt.Errorf("site %q joined twice", member.Name)
	}
	v.Sites[member.Name] = &SiteReport{
		Name: member.Name, SigningKeys: []ed25519.PublicKey{member.SigningKey},
		artifactsByID: map[digest.Digest]*ArtifactReport{},
	}
	v.invalidatePolicies()
	return nil
}

func (v *verifier) addSigningKey(member *protocol.Member) error {
	site, err := v.findSite(member.Name)
	if err == nil {
		site.SigningKeys = append(site.SigningKeys, member.SigningKey)
	}
	return err
}

func (v *verifier) setLimits(limits *protocol.Limits) error {
	site, err := v.findSite(limits.Site)
	if err != nil {
		return err
	}
	if err := limits.Cap.Validate(); err != nil {
		return fmt.Errorf("the cap of site %q is invalid: %w", site.Name, err)
	}
	site.Cap = limits.Cap
	return site.checkBalance()
}

func (s *SiteReport) checkBalance() error {
	s.Usage = s.ComputeUsage()
	if s.Spent.Exceeds(s.Cap) {
		return fmt.Errorf(
			"site %q has spent %s, which exceeds its cap of %s",
			s.Name,
			s.Cap.ComputeSpent(s.Spent),
			s.Cap,
		)
	}
	return nil
}

func (v *verifier) addCharge(event *protocol.Event) error {
	charge := event.Charge
	site, err := v.findSite(event.Actor)
	if err != nil {
		return err
	}
	table, revision, err := v.findRevision(charge.Table, charge.Revision)
	if err != nil {
		return err
	}
	if site.artifactsByID[charge.ArtifactID] != nil || charge.Cost.Validate() != nil {
		return fmt.Errorf("artifact %s is charged twice or at an invalid cost", charge.ArtifactID)
	}
	if !table.MemberSet.HasMember(site.Name) && !v.WasRestored {
		return fmt.Errorf("site %q is charged for table %q, of which it is no member", site.Name, table.Name)
	}
	artifact := &ArtifactReport{Charge: *charge, TimeMs: event.TimeMs}
	artifact.IsRecalled = slices.Contains(v.UnchargedRecalls[site.Name], charge.ArtifactID)
	site.artifactsByID[charge.ArtifactID] = artifact
	site.Artifacts = append(site.Artifacts, artifact)
	site.Spent = site.Spent.Add(protocol.SumCharges(*charge))
	if charge.Kind == protocol.ArtifactReference {
		revision.Validators[site.Name] = true
		revision.isPolicyChecked = false
	}
	return site.checkBalance()
}

func (v *verifier) setSuspension(suspension *protocol.Suspension) {
	site := v.Sites[suspension.Name]
	if site == nil {
		return
	}
	site.IsSuspended = suspension.IsSuspended
	v.setCalibrationsIgnored(suspension.Name, suspension.IgnoresCalibrations)
	for _, artifact := range site.Artifacts {
		artifact.HasFailedWindow = artifact.HasFailedWindow && site.IsSuspended
	}
	v.invalidatePolicies()
}

// mayBeLostSite reports that the named site has not joined, and that a restore may have lost its join.
func (v *verifier) mayBeLostSite(name string) bool {
	return v.Sites[name] == nil && v.WasRestored && v.ClusterVersion >= protocol.ClusterVersion6
}

// isUnchargedRecall reports that entry recalls a generator whose charge, or whose site, a restore may have lost.
func (v *verifier) isUnchargedRecall(entry *protocol.Entry) bool {
	site := v.Sites[entry.Site]
	return entry.Kind == protocol.EntryRecall && !entry.GeneratorID.IsZero() && entry.ReleaseID == "" &&
		v.WasRestored && v.ClusterVersion >= protocol.ClusterVersion6 &&
		(site == nil || site.artifactsByID[entry.GeneratorID] == nil)
}

func (v *verifier) addEntry(entry *protocol.Entry) error {
	if entry.Kind == protocol.EntryBatch {
		return fmt.Errorf("release %q of %q enters the pool without a verdict", entry.ReleaseID, entry.Site)
	}
	if v.isUnchargedRecall(entry) {
		if v.UnchargedRecalls == nil {
			v.UnchargedRecalls = map[string][]digest.Digest{}
		}
		v.UnchargedRecalls[entry.Site] = append(v.UnchargedRecalls[entry.Site], entry.GeneratorID)
	} else if entry.Kind == protocol.EntryRecall && !v.mayBeLostSite(entry.Site) {
		site, err := v.findSite(entry.Site)
		if err != nil {
			return err
		}
		if generator := site.artifactsByID[entry.GeneratorID]; generator != nil && entry.ReleaseID == "" {
			generator.IsRecalled = true
		}
		if entry.ReleaseID == "" {
			site.addRecall(entry)
		} else if err := v.addReleaseRecall(site, entry); err != nil {
			return err
		}
		v.LastRecall = *entry
	}
	if err := v.checkModelCounts(entry); err != nil {
		return err
	}
	return v.Pool.appendEntry(*entry)
}
