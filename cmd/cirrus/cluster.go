package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

func addClusterFlags(command *cobra.Command) *cobra.Command {
	command.Flags().String("dir", "", "directory of the cluster's profiles, data and logs")
	cli.RequireFlags(command, "dir")
	cli.AddJSONFlag(command)
	return command
}

func openCluster(command *cobra.Command, mustExist bool) (*localcluster.Cluster, error) {
	local, err := localcluster.Open(command.Flag("dir").Value.String())
	if err == nil && mustExist && len(local.ListProcesses(localcluster.ProcessRoles...)) == 0 {
		err = fmt.Errorf("%s holds no cluster; create one with 'cirrus cluster up'", local.Directory)
	}
	return local, err
}

func newClusterUpCommand() *cobra.Command {
	config := localcluster.Config{SiteCap: state.GetDefaultCap()}
	var siteCount int
	var schemaPaths []string
	command := &cobra.Command{
		Use:   "up",
		Short: "Create or restart a local cluster, and return when it is ready",
		Long: "Start every coordinator, storage node and site as its own background process. DIR gets the\n" +
			"profiles operator, reader, auditor and site-1 to site-N. Repeating the command starts the\n" +
			"stopped processes and adds new sites and tables.",
		Example: "  cirrus cluster up --dir alliance --sites 16 --schema labs.yaml",
		RunE: func(command *cobra.Command, _ []string) error {
			local, err := openCluster(command, false)
			if err != nil {
				return err
			}
			if err := validateClusterSize(command, local); err != nil {
				return err
			}
			_, profileError := profilestore.Load(local.GetProfileDirectory(localcluster.ReaderName))
			if profileError != nil || command.Flag("sites").Changed {
				config.SiteNames = localcluster.ListSiteNames(siteCount)
			}
			config.Schemas = make([]*schema.Schema, len(schemaPaths))
			for index, path := range schemaPaths {
				if config.Schemas[index], err = kind.LoadSchema(path); err != nil {
					return err
				}
			}
			return startCluster(command, local, config)
		},
	}
	command.Flags().IntVar(&config.CoordinatorCount, "coordinators", 3, "number of coordinators")
	command.Flags().IntVar(&config.StorageNodeCount, "storage-nodes", 3, "number of storage nodes")
	command.Flags().IntVar(&siteCount, "sites", 8, "number of sites; publishing needs at least 6")
	command.Flags().StringArrayVar(&schemaPaths, "schema", nil, "schema file of a table to register (repeatable)")
	return addClusterFlags(command)
}

func validateClusterSize(command *cobra.Command, local *localcluster.Cluster) error {
	const maxProcessCount = 1000
	for index, flag := range []string{"coordinators", "storage-nodes", "sites"} {
		role := localcluster.ProcessRoles[index]
		isNode := role != protocol.RoleSite
		existingCount := len(local.ListProcesses(role))
		switch count, _ := command.Flags().GetInt(flag); {
		case !command.Flag(flag).Changed:
		case count < 0 || count > maxProcessCount || (isNode && count == 0):
			return cli.NewUsageError("--%s is %d; expected 1 to %d", flag, count, maxProcessCount)
		case count < existingCount || (isNode && existingCount > 0 && count != existingCount):
			return cli.NewUsageError(
				"--%s is %d, but the cluster has %d; omit the flag, or choose another --dir",
				flag,
				count,
				existingCount,
			)
		}
	}
	return nil
}

// startCluster stops the processes that it started if the cluster does not become ready.
func startCluster(command *cobra.Command, local *localcluster.Cluster, config localcluster.Config) error {
	initialPIDs := map[*localcluster.Process]int{}
	for _, process := range local.ListProcesses(localcluster.ProcessRoles...) {
		initialPIDs[process] = process.GetPID()
	}
	local.IsDetached = true
	progress := cli.StartProgress("starting the cluster", -1)
	err := local.Start(command.Context(), config)
	progress.Finish()
	if err != nil {
		started := slices.DeleteFunc(
			local.ListProcesses(localcluster.ProcessRoles...),
			func(process *localcluster.Process) bool { return process.GetPID() == initialPIDs[process] },
		)
		return errors.Join(err, localcluster.ApplyToProcesses(started, (*localcluster.Process).Stop))
	}
	return printClusterStatus(command, local)
}

func newClusterStatusCommand() *cobra.Command {
	return addClusterFlags(&cobra.Command{
		Use:     "status",
		Short:   "Show the processes of a local cluster",
		Example: "  cirrus cluster status --dir alliance",
		RunE: func(command *cobra.Command, _ []string) error {
			local, err := openCluster(command, true)
			if err != nil {
				return err
			}
			return printClusterStatus(command, local)
		},
	})
}

func newClusterDownCommand() *cobra.Command {
	return addClusterFlags(&cobra.Command{
		Use:     "down",
		Short:   "Stop a local cluster and keep its data",
		Example: "  cirrus cluster down --dir alliance",
		RunE: func(command *cobra.Command, _ []string) error {
			local, err := openCluster(command, true)
			if err != nil {
				return err
			}
			if err := local.Stop(); err != nil {
				return err
			}
			return cli.PrintReport(command, local.GetStatus(command.Context()), func(text *cli.Text) {
				text.AddLine("The cluster is stopped. Its data remains in %s.", local.Directory)
			})
		},
	})
}

func printClusterStatus(command *cobra.Command, local *localcluster.Cluster) error {
	status := local.GetStatus(command.Context())
	return cli.PrintReport(command, status, func(text *cli.Text) {
		text.AddLine("NAME\tSTATE\tPID\tADDRESS")
		for _, process := range status.Processes {
			pid := "-"
			if process.PID != 0 {
				pid = strconv.Itoa(process.PID)
			}
			text.AddLine("%s\t%s\t%s\t%s", process.Name, process.State, pid, cmp.Or(process.Address, "-"))
		}
		if status.Leader == "" {
			text.AddLine("\nNo coordinator leads. 'cirrus cluster up' starts the stopped processes.")
		} else {
			text.AddLine(
				"\nLeader: %s. Pool version: %d. Tables: %s.",
				status.Leader,
				status.Version,
				cmp.Or(strings.Join(status.Tables, ", "), "none"),
			)
		}
		text.AddLine("Profiles (operator, reader, auditor, site-N) and logs are in %s.", local.Directory)
	})
}
