package main

import (
	"context"
	"errors"
	"net"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/monitor"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// addMonitoring gives each server command the --monitor-listen flag.
func addMonitoring(root *cobra.Command) {
	for _, path := range [][]string{{"coordinator"}, {"storage"}, {"cache"}, {"site", "run"}} {
		command, _, err := root.Find(path)
		cobra.CheckErr(err)
		address := command.Flags().String(
			"monitor-listen",
			"",
			"HOST:PORT for /metrics, /healthz and /readyz over plain HTTP (default: off)",
		)
		runServer := command.RunE
		command.RunE = func(command *cobra.Command, arguments []string) error {
			if *address == "" {
				return runServer(command, arguments)
			}
			return runMonitored(command, *address, func() error { return runServer(command, arguments) })
		}
	}
}

func runMonitored(command *cobra.Command, address string, runServer func() error) error {
	directory := command.Flag("dir").Value.String()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	handler := monitor.NewHandler(directory, func(ctx context.Context) error { return checkReadiness(ctx, directory) })
	ctx, stopMonitor := context.WithCancel(command.Context())
	monitorError := make(chan error, 1)
	go func() { monitorError <- rpc.Serve(ctx, listener, nil, handler) }()
	err = runServer()
	stopMonitor()
	return errors.Join(err, <-monitorError)
}

// checkReadiness reports a cache as always ready, because it has nothing to catch up with.
func checkReadiness(ctx context.Context, directory string) error {
	// Each probe loads the profile, because the server renews the certificate in it.
	member, err := rpc.OpenClient(directory)
	if err != nil {
		return err
	}
	defer member.Close()
	switch identity := member.Identity; identity.Role {
	case protocol.RoleSite:
		_, err = agent.Control{Directory: identity.Directory}.ApplyMode(ctx)
	case protocol.RoleCoordinator, protocol.RoleStorage:
		err = monitor.CheckNodeReadiness(ctx, member, identity.Role, identity.Address)
	}
	return err
}
