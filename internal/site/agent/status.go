package agent

import (
	"context"
	"fmt"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/base/idle"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/exchangeclient"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/egress"
)

const statusCallTimeout = 3 * time.Second

// Level is the severity of a Finding.
type Level string

// The levels.
const (
	LevelOK      Level = "ok"
	LevelWarning Level = "warning"
	LevelFailure Level = "failure"
)

// Finding is the result of one preflight check. Unless it is LevelOK, Detail gives the fix.
type Finding struct {
	Level   Level  `json:"level"`
	Subject string `json:"subject"`
	Detail  string `json:"detail"`
}

// StatusRequest selects the releases of a Status.
type StatusRequest struct {
	ReleaseCount int
	ReleaseID    string
}

// Status is a site's preflight findings and releases.
type Status struct {
	Findings []Finding          `json:"findings"`
	Releases []protocol.Release `json:"releases"`
}

// HasFailure reports whether a finding has LevelFailure.
func (s *Status) HasFailure() bool {
	return slices.ContainsFunc(s.Findings, func(finding Finding) bool { return finding.Level == LevelFailure })
}

func (s *Status) addFinding(level Level, subject, format string, arguments ...any) {
	s.Findings = append(s.Findings, Finding{level, subject, fmt.Sprintf(format, arguments...)})
}

// GetStatus checks everything that publishing needs. It works without a running agent.
func GetStatus(ctx context.Context, site *state.Site, request StatusRequest) *Status {
	status := &Status{Releases: []protocol.Release{}}
	status.checkLocalState(ctx, site)
	client, err := exchangeclient.Open(site)
	if err != nil {
		status.addFinding(LevelFailure, "exchange", "%v", err)
		return status
	}
	defer client.Close()
	status.checkCertificate(client.RPC.Identity.GetExpiry())
	if directory, account := status.checkCoordinators(ctx, client, request); directory != nil {
		status.checkStorageNodes(ctx, client.RPC, directory.StorageNodes)
		status.checkTables(ctx, client.RPC, site, directory, account)
	}
	return status
}

func (s *Status) checkLocalState(ctx context.Context, site *state.Site) {
	ctx, cancel := context.WithTimeout(ctx, statusCallTimeout)
	defer cancel()
	switch mode, err := (Control{site.Directory()}).ApplyMode(ctx); {
	case err != nil:
		s.addFinding(LevelFailure, "process", "%v", err)
	case mode != egress.ModeActive:
		s.addFinding(LevelFailure, "process", "the mode is %s; run 'cirrus site resume'", mode)
	default:
		s.addFinding(LevelOK, "process", "running")
	}
	if local, err := site.GetBudget(); err != nil {
		s.addFinding(LevelFailure, "local budget", "%v", err)
	} else {
		s.addFinding(
			LevelOK,
			"local budget",
			"spent epsilon %g of %g",
			local.ComputeSpentEpsilon(),
			local.Cap.Epsilon(),
		)
	}
}

func (s *Status) checkCertificate(expiry time.Time) {
	if date := expiry.UTC().Format(time.DateOnly); time.Now().After(expiry) {
		s.addFinding(
			LevelFailure,
			"certificate",
			"expired on %s; check this machine's clock, or ask the operator for a new invitation",
			date,
		)
	} else {
		s.addFinding(LevelOK, "certificate", "valid until %s", date)
	}
}

func (s *Status) checkCoordinators(
	ctx context.Context,
	client *exchangeclient.Client,
	request StatusRequest,
) (*protocol.Directory, protocol.Account) {
	ctx, cancel := idle.WithTimeout(ctx, statusCallTimeout)
	defer cancel()
	directory, err := client.GetDirectory(ctx)
	var account protocol.Account
	if err == nil {
		account, err = client.GetAccount(ctx)
	}
	if err == nil {
		s.addFinding(LevelOK, "exchange budget", "spent epsilon %g of %g; it counts a fit from its first use",
			account.ComputeSpentEpsilon(), account.Cap.Epsilon())
		err = s.loadReleases(ctx, client, request)
		s.checkSanctions(account)
	}
	if protocol.IsTransient(err) {
		addresses := client.RPC.GetCoordinators()
		if router := client.RPC.Identity.Router; router != "" {
			addresses = []string{router}
		}
		s.addFinding(
			LevelFailure,
			"coordinators",
			"%v; allow outbound TCP to %v, or set proxy in profile.json",
			err,
			addresses,
		)
	} else if err != nil {
		s.addFinding(LevelFailure, "exchange", "%v", err)
	}
	return directory, account
}

func (s *Status) checkSanctions(account protocol.Account) {
	if account.RestoreID != 0 {
		s.addFinding(LevelWarning, "restored exchange", "it accepts no batch until 'cirrus site run' has sent every "+
			"charge again; if this lasts, ask the operator to repeat each add-table, alter-table and set-cap that it has lost")
	}
	if interval := time.Duration(account.MinReleaseIntervalMs) * time.Millisecond; interval > 0 {
		s.addFinding(
			LevelWarning,
			"rate limit",
			"one batch every %s, after repeated rejections; every 5 accepted batches halve it, and the operator can lift it",
			interval,
		)
	}
	for index, release := range s.Releases {
		entry := protocol.Entry{
			Index: release.Version - 1, Kind: protocol.EntryBatch,
			Table: release.Table, Site: release.Site, GeneratorID: release.GeneratorID, ReleaseID: release.ReleaseID,
		}
		position := slices.IndexFunc(account.Recalls, entry.IsRecalledBy)
		if position >= 0 && release.State == protocol.StateAccepted {
			s.Releases[index].Reason = "recalled: " + account.Recalls[position].Reason
		}
	}
}

func (s *Status) loadReleases(ctx context.Context, client *exchangeclient.Client, request StatusRequest) error {
	if request.ReleaseID == "" {
		releases, err := client.ListReleases(ctx, protocol.ListReleasesRequest{MaxCount: request.ReleaseCount})
		s.Releases = append(s.Releases, releases...)
		return err
	}
	release, err := client.GetRelease(ctx, request.ReleaseID)
	if err == nil {
		s.Releases = append(s.Releases, release)
	}
	return err
}
