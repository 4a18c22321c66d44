// Command cirrus runs and uses a synthetic data exchange.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/transport/egress"
)

// releaseVersion is set by the linker for a release archive.
var releaseVersion = "development"

func main() { os.Exit(cli.Execute(newRootCommand())) }

func newRootCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "cirrus",
		Version: releaseVersion,
		Short:   "Exchange differentially private synthetic data between hospitals",
		Example: "  cirrus demo",
	}
	command.AddCommand(
		newCacheCommand(),
		makeInterruptible(newCoordinatorCommand()),
		newDashboardCommand(),
		newDemoCommand(),
		newDescribeTexturesCommand(),
		newJoinCommand("  cirrus join --invitation researcher.invitation --dir reader"),
		newSimulateCommand(),
		makeInterruptible(newStorageCommand()),
		newClusterCommand(),
		newAllianceCommand(),
		newSiteCommand(),
		newPoolCommand(),
		newAuditCommand(),
	)
	addMonitoring(command)
	return command
}

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "cluster",
		Short:   "Run a whole alliance on this machine",
		Example: "  cirrus cluster up --dir alliance --sites 16",
	}
	command.AddCommand(
		newClusterUpCommand(),
		newClusterStatusCommand(),
		newClusterDownCommand(),
	)
	return command
}

func newAllianceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "alliance",
		Short:   "Operate the exchange: members, tables, caps and nodes",
		Example: "  cirrus alliance add-table --profile operator --schema labs.yaml",
	}
	command.AddCommand(
		newAllianceAddTableCommand(),
		newAllianceAlterTableCommand(),
		newAllianceBackupCommand(),
		newAllianceDeclareLostCommand(),
		newAllianceInitCommand(),
		newAllianceInviteCommand(),
		newKeysCommand(),
		newRotateKeysCommand(),
		newRetireKeysCommand(),
		newMembersCommand(),
		newCancelInvitationCommand(),
		newAddNodeCommand(),
		newRemoveNodeCommand(),
		newAbandonLostFilesCommand(),
		newAllianceRecallCommand(),
		newAllianceRestoreCommand(),
		newAllianceRestoreTilesCommand(),
		newAllianceRestoreFilesCommand(),
		newAllianceVerifyBackupCommand(),
		newAllianceResumeCommand(),
		newAllianceSetCapCommand(),
		newAllianceSetColludersCommand(),
		newAllianceSetTableCommand(),
		newSetZoneCommand(),
		newAllianceStatusCommand(),
		newAllianceSuspendCommand(),
	)
	return command
}

func newSiteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "site",
		Short:   "Train, publish and validate at a hospital",
		Example: "  cirrus site publish --dir site --table labs",
	}
	command.AddCommand(
		newJoinCommand("  cirrus site join --invitation st-marys.invitation --dir site"),
		newSiteBudgetCommand(),
		newSiteCheckCommand(),
		newSiteConfigureCommand(),
		newModeCommand("pause", "Suspend publishing and scoring for maintenance", egress.ModePaused),
		newModeCommand(
			"stop-egress",
			"Close every connection and allow no new one, across restarts",
			egress.ModeEgressStopped,
		),
		newModeCommand("resume", "Undo pause or stop-egress", egress.ModeActive),
		newSitePublishCommand(),
		newSiteRunCommand(),
		newSiteScoreCommand(),
		newSiteStatusCommand(),
		newSiteTrainCommand(),
	)
	return command
}

func newPoolCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "pool",
		Short:   "Browse and download versions of the pool",
		Example: "  cirrus pool pull --profile reader --table labs --output labs",
	}
	command.AddCommand(
		newPoolClassifierCommand(),
		newPoolEvaluateCommand(),
		newServeCommand(),
		newURLsCommand(),
		newPoolPullCommand(),
		newPoolShowCommand(),
		newPoolVersionsCommand(),
	)
	return command
}

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "audit",
		Short:   "Export and verify the ledger",
		Example: "  cirrus audit export --profile auditor --output ledger.jsonl",
	}
	command.AddCommand(
		newAuditExportCommand(),
		newAuditReportCommand(),
		newAuditVerifyCommand(),
	)
	return command
}
