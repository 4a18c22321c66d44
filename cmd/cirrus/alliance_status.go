package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/cli"
	"cirrus.example/cirrus/internal/monitor"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
)

const listedRejectionCount = 5

var errNodeUnhealthy = errors.New("a node is not healthy; check its log, and stop no other node until it is")

type allianceReport struct {
	protocol.Status
	Nodes []monitor.NodeHealth `json:"nodes"`
}

func init() {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the nodes, and each table and site",
		Long: "Show the health of the nodes, and each table and site. The exit status is 0 only if every node\n" +
			"has caught up and every file is fully redundant, which is when a node can be restarted safely.\n" +
			"Of a site's SCORES, VOUCHES passed a rejected batch and VETOES failed an accepted one.",
		Example: "  cirrus alliance status --profile operator --wait 10m",
	}
	timeout := command.Flags().Duration("wait", 0, "longest wait for every node to become healthy")
	cli.AddJSONFlag(command)
	runWithProfile(command, func(command *cobra.Command, member *rpc.Client) error {
		progress := cli.StartProgress("probing the nodes", -1)
		isRetryable := func(err error) bool { return errors.Is(err, errNodeUnhealthy) || protocol.IsTransient(err) }
		report, err := retryUntilTimeout(command.Context(), *timeout, isRetryable, func() (*allianceReport, error) {
			return probeAlliance(command.Context(), member)
		})
		if progress.Finish(); report == nil {
			return err
		}
		return errors.Join(err, cli.PrintReport(command, report, report.formatText))
	})
	allianceCommand.AddCommand(command)
}

// probeAlliance returns a report together with errNodeUnhealthy.
func probeAlliance(ctx context.Context, member *rpc.Client) (*allianceReport, error) {
	status, err := rpc.CallLeader(ctx, member, protocol.GetStatus, protocol.Empty{})
	if err != nil {
		return nil, err
	}
	report := &allianceReport{status, monitor.ProbeNodes(ctx, member, status.Nodes)}
	if slices.ContainsFunc(report.Nodes, func(node monitor.NodeHealth) bool { return node.State != monitor.StateHealthy }) {
		return report, errNodeUnhealthy
	}
	return report, nil
}

func (r *allianceReport) formatText(text *cli.Text) {
	text.AddLine("Leader: %s. Pool version: %d. Pending releases: %d. Tolerated colluders: %d.", r.Leader, r.Version, r.PendingCount, r.ColluderCount)
	text.AddLine("\nNODE\tADDRESS\tSTATE")
	for _, node := range r.Nodes {
		text.AddLine("%s\t%s\t%s", node.Name, node.Address, node.State)
	}
	text.AddLine("\nTABLE\tCALIBRATED\tVALIDATORS\tACCEPTED\tREJECTED")
	for _, table := range r.Tables {
		text.AddLine("%s\t%t\t%d\t%d\t%d", table.Name, table.IsCalibrated, table.ValidatorCount, table.AcceptedCount, table.RejectedCount)
	}
	r.formatSites(text)
	if len(r.RecentRejections) > 0 {
		text.AddLine("\nLAST REJECTIONS\tSITE\tGENERATOR\tREASON")
	}
	for _, release := range r.RecentRejections[:min(len(r.RecentRejections), listedRejectionCount)] {
		text.AddLine("%s\t%s\t%.12s\t%s", release.ReleaseID, release.Site, release.GeneratorID, release.Reason)
	}
}

func (r *allianceReport) formatSites(text *cli.Text) {
	text.AddLine("\nSITE\tSTATE\tEPSILON\tACCEPTED\tREJECTED\tSCORES\tVOUCHES\tVETOES")
	for _, site := range r.Sites {
		state := "offline"
		if site.IsSuspended {
			state = "suspended"
		} else if site.IsOnline {
			state = "online"
		}
		if interval := time.Duration(site.MinReleaseIntervalMs) * time.Millisecond; interval > 0 {
			state += ", one batch per " + interval.String()
		}
		text.AddLine("%s\t%s\t%g of %g\t%d\t%d\t%d\t%d\t%d", site.Name, state, site.Spent.Epsilon(), site.Cap.Epsilon(),
			site.AcceptedCount, site.RejectedCount, site.ScoreCount, site.VouchCount, site.VetoCount)
	}
}
