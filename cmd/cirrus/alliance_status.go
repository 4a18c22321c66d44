package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/health"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/diagnosis"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const listedRejectionCount = 5

type allianceReport struct{ *health.Report }

func newAllianceStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show whether reading, publishing and the default view work, and each node, table and site",
		Long: "Show whether reading, publishing and the default view work, and each node, table and site. The\n" +
			"exit status is 0 only if all three work, every node has caught up and every file is fully redundant.\n" +
			"VOUCHES counts the generators of which a site passed a rejected batch, and VETOES those of which it\n" +
			"failed an accepted one.\n" +
			"A generator's DEVIATION from the consensus view is near 1 if it is typical; --json lists all.",
		Example: "  cirrus alliance status --profile operator --wait 10m",
	}
	timeout := command.Flags().Duration("wait", 0, "longest wait for an exit status of 0")
	isNodesOnly := command.Flags().Bool("nodes-only", false,
		"fail only for the nodes' health, which tells whether one can be restarted safely")
	cli.AddJSONFlag(command)
	runWithProfile(command, func(command *cobra.Command, member *rpc.Client) error {
		progress := cli.StartProgress("probing the nodes", -1)
		refitTimeout := diagnosis.RefitTimeout
		if *isNodesOnly {
			refitTimeout = 0
		}
		isRetryable := func(err error) bool { return protocol.GetCode(err) != protocol.CodeForbidden }
		report, err := retryUntilTimeout(command.Context(), *timeout, isRetryable, func() (*health.Report, error) {
			report, err := health.Probe(command.Context(), member, refitTimeout)
			if err != nil {
				return nil, err
			}
			if *isNodesOnly {
				return report, report.CheckNodes()
			}
			return report, errors.Join(report.CheckFunctions(), report.CheckNodes())
		})
		progress.Finish()
		if report == nil {
			return err
		}
		return errors.Join(err, cli.PrintReport(command, report, allianceReport{report}.formatText))
	})
	return command
}

func (r allianceReport) formatText(text *cli.Text) {
	for _, function := range r.ListFunctions() {
		if function.IsWorking {
			text.AddLine("ok\t%s", function.Name)
		}
		for _, problem := range function.Problems {
			text.AddLine("failure\t%s: %s", function.Name, problem)
		}
		for _, warning := range function.Warnings {
			text.AddLine("warning\t%s: %s", function.Name, warning)
		}
	}
	text.AddLine("\nFurther failures tolerated: %d of the coordinators and %d of the storage nodes.",
		r.Tolerance.CoordinatorCount, r.Tolerance.StorageNodeCount)
	if r.Status != nil {
		text.AddLine("Leader: %s. Pool version: %d. Pending releases: %d. Tolerated colluders: %d.",
			r.Leader, r.Version, r.PendingCount, r.ColluderCount)
	}
	if r.KeyRotation != nil {
		formatKeyRotation(text, r.KeyRotation)
	}
	r.formatZones(text)
	hasZones := len(r.Zones) > 0
	text.AddLine("\nNODE\tADDRESS\tSTATE\tFREE SPACE%s", formatZoneCell(hasZones, "ZONE"))
	for _, node := range r.Nodes {
		text.AddLine("%s\t%s\t%s\t%s%s", node.Name, node.Address, node.DescribeState(), describeFreeSpace(node.Storage),
			formatZoneCell(hasZones, node.Zone))
	}
	if r.Status != nil {
		r.formatLedger(text)
	}
}

func (r allianceReport) formatZones(text *cli.Text) {
	if len(r.Zones) > 0 {
		text.AddLine("\nZONE\tCOORDINATORS\tSTORAGE NODES\tITS LOSS NOW")
	}
	for _, zone := range r.Zones {
		text.AddLine("%s\t%d\t%d\t%s",
			zone.Name, zone.Coordinators.NodeCount, zone.StorageNodes.NodeCount, zone.DescribeLoss())
	}
	if names := r.ListUnzonedNodes(); len(names) > 0 {
		text.AddLine("This assumes that %s survive, which have no zone; see 'cirrus alliance set-zone'.",
			strings.Join(names, ", "))
	}
}

func formatKeyRotation(text *cli.Text, rotation *health.KeyRotation) {
	text.AddLine(
		"Key rotation to generation %d in progress: the old keys are trusted until 'cirrus alliance retire-keys'.",
		rotation.Generation,
	)
	if count := len(rotation.OutdatedMembers); count > 0 {
		text.AddLine("Members that have not moved to the new keys: %d; 'cirrus alliance keys' names them.", count)
	}
}

func describeFreeSpace(status *protocol.StorageStatus) string {
	if status == nil || status.Disk.TotalBytes == 0 {
		return ""
	}
	description := humanize.IBytes(uint64(max(0, status.Disk.FreeBytes)))
	if status.DaysUntilFull != nil {
		description += fmt.Sprintf(", full in %.0f days", *status.DaysUntilFull)
	}
	return description
}

func (r allianceReport) formatLedger(text *cli.Text) {
	text.AddLine("\nTABLE\tCALIBRATED\tVALIDATORS\tACCEPTED\tREJECTED\tMEMBERS\tCOLLUDERS")
	for _, table := range r.Tables {
		membership := r.GetMembership(table)
		text.AddLine("%s\t%t\t%d\t%d\t%d\t%s\t%d", table.Name, table.IsCalibrated, table.ValidatorCount,
			table.AcceptedCount, table.RejectedCount, membership.DescribeMemberCount(), membership.ColluderCount)
		for _, later := range table.LaterRevisions {
			text.AddLine("  revision %d\t%t (%d sites, needs %d)\t%d\t\t\t\t", later.Revision, later.IsCalibrated,
				later.CalibratedSiteCount, later.OpeningSiteCount, len(later.Validators))
		}
	}
	for _, table := range r.Tables {
		if membership := r.GetMembership(table); !membership.IsOpen() {
			formatMembership(text, table.Name, membership)
		}
	}
	r.formatDeviations(text)
	r.formatSites(text)
	if len(r.RecentRejections) > 0 {
		text.AddLine("\nLAST REJECTIONS\tTIME (UTC)\tSITE\tGENERATOR\tREASON")
	}
	for _, release := range r.RecentRejections[:min(len(r.RecentRejections), listedRejectionCount)] {
		text.AddLine("%s\t%s\t%s\t%.12s\t%s",
			release.ReleaseID, formatEventTime(release.TimeMs), release.Site, release.GeneratorID, release.Reason)
	}
}

func (r allianceReport) formatDeviations(text *cli.Text) {
	for _, table := range r.Tables {
		if len(table.View.Deviations) == 0 {
			continue
		}
		text.AddLine("\nFURTHEST FROM THE VIEW OF %s\tGENERATOR\tDEVIATION\tVALUES", table.Name)
		for _, deviation := range table.View.ListLargestDeviations() {
			text.AddLine("%s\t%.12s\t%s\t%s",
				deviation.Site, deviation.GeneratorID, deviation.DescribeScore(), deviation.DescribeValues())
		}
	}
}

func (r allianceReport) formatSites(text *cli.Text) {
	text.AddLine("\nSITE\tSTATE\tEPSILON\tACCEPTED\tREJECTED\tSCORES\tVOUCHES\tVETOES")
	for _, site := range r.Sites {
		state := r.DescribeSiteState(site)
		if interval := time.Duration(site.MinReleaseIntervalMs) * time.Millisecond; interval > 0 {
			state += ", one batch per " + interval.String()
		}
		text.AddLine(
			"%s\t%s\t%g of %g\t%d\t%d\t%d\t%d\t%d",
			site.Name,
			state,
			site.ComputeSpentEpsilon(),
			site.Cap.Epsilon(),
			site.AcceptedCount,
			site.RejectedCount,
			site.ScoreCount,
			site.VouchedGeneratorCount,
			site.VetoedGeneratorCount,
		)
	}
	text.AddLine("Epsilon counts the fits in use, against the exchange's cap. A site's own cap may be lower.")
}
