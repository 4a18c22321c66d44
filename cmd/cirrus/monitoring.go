package main

import (
	"context"
	"errors"
	"net"
	"sync/atomic"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/monitor"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/transport/profilestore"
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
	probe := new(readinessProbe)
	command.SetContext(context.WithValue(command.Context(), readinessProbeKey{}, probe))
	handler := monitor.NewHandler(
		directory,
		func(ctx context.Context) error { return probe.checkReadiness(ctx, directory) },
	)
	ctx, stopMonitor := context.WithCancel(command.Context())
	monitorError := make(chan error, 1)
	go func() { monitorError <- rpc.Serve(ctx, listener, nil, handler) }()
	err = runServer()
	stopMonitor()
	return errors.Join(err, <-monitorError)
}

// readinessProbe holds the check of a coordinator or storage node, once that has opened its data.
type readinessProbe struct {
	checkNode atomic.Pointer[func(context.Context) error]
}

type readinessProbeKey struct{}

// setReadinessCheck makes checkNode answer /readyz, if command has --monitor-listen.
func setReadinessCheck(command *cobra.Command, checkNode func(context.Context) error) {
	if probe, isMonitored := command.Context().Value(readinessProbeKey{}).(*readinessProbe); isMonitored {
		probe.checkNode.Store(&checkNode)
	}
}

// checkReadiness reports a cache as always ready, because it has nothing to catch up with.
func (p *readinessProbe) checkReadiness(ctx context.Context, directory string) error {
	if checkNode := p.checkNode.Load(); checkNode != nil {
		return (*checkNode)(ctx)
	}
	profile, err := profilestore.Load(directory)
	if err != nil {
		return err
	}
	switch profile.Role {
	case protocol.RoleSite:
		_, err = agent.Control{Directory: directory}.ApplyMode(ctx)
	case protocol.RoleCoordinator, protocol.RoleStorage:
		err = protocol.NewError(protocol.CodeUnavailable, "%s is still opening its data", profile.Name)
	}
	return err
}
