package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/agent"
	"cirrus.example/cirrus/internal/site/state"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// ReaderName and AuditorName are the members that every local cluster has.
	ReaderName  = "reader"
	AuditorName = "auditor"

	readinessTimeout    = 2 * time.Minute
	concurrentJoinCount = 16
)

// Config describes a local cluster.
type Config struct {
	// The node counts apply only when the alliance is created.
	CoordinatorCount, StorageNodeCount int
	SiteNames                          []string
	// SiteCap is the cap of a new site, both locally and at the exchange.
	SiteCap budget.Budget
	Schemas []*schema.Schema
	// MinRowCount is the protocol.AddTableRequest.MinRowCount of every table.
	MinRowCount int
}

// ListSiteNames returns "site-1" to "site-N".
func ListSiteNames(siteCount int) []string {
	names := make([]string, siteCount)
	for index := range names {
		names[index] = fmt.Sprintf("site-%d", index+1)
	}
	return names
}

// Start creates what the directory lacks of config, starts every process and waits until each serves.
func (c *Cluster) Start(ctx context.Context, config Config) error {
	if err := c.StartNodes(ctx, config); err != nil {
		return err
	}
	operator, err := c.OpenOperator()
	if err != nil {
		return err
	}
	defer operator.Close()
	if err := c.AddMembers(ctx, operator, config, ReaderName, AuditorName); err != nil {
		return err
	}
	return c.StartProcesses(ctx, c.ListProcesses(protocol.RoleSite))
}

// StartNodes creates the alliance if necessary, and starts its coordinators and storage nodes.
func (c *Cluster) StartNodes(ctx context.Context, config Config) error {
	if len(c.ListProcesses(protocol.NodeRoles...)) == 0 {
		if err := c.CreateAlliance(config.CoordinatorCount, config.StorageNodeCount); err != nil {
			return err
		}
	}
	return c.StartProcesses(ctx, c.ListProcesses(protocol.NodeRoles...))
}

// AddMembers registers the tables of config, and joins its sites, a reader and an auditor.
func (c *Cluster) AddMembers(
	ctx context.Context,
	operator *rpc.Client,
	config Config,
	readerName, auditorName string,
) error {
	for _, tableSchema := range config.Schemas {
		request := protocol.AddTableRequest{Schema: tableSchema.Document(), MinRowCount: config.MinRowCount}
		if _, err := rpc.CallLeader(ctx, operator, protocol.AddTable, request); err != nil {
			return fmt.Errorf("add table %s: %w", tableSchema.Name, err)
		}
	}
	peers := []protocol.Peer{
		{Name: readerName, Role: protocol.RoleReader},
		{Name: auditorName, Role: protocol.RoleAuditor},
	}
	for _, name := range config.SiteNames {
		peers = append(peers, protocol.Peer{Name: name, Role: protocol.RoleSite})
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentJoinCount)
	for _, peer := range peers {
		group.Go(func() error { return c.JoinMember(ctx, operator, peer, config.SiteCap) })
	}
	return group.Wait()
}

// JoinMember invites peer and redeems the invitation, unless the cluster has its profile.
func (c *Cluster) JoinMember(
	ctx context.Context,
	operator *rpc.Client,
	peer protocol.Peer,
	siteCap budget.Budget,
) error {
	directory := c.GetProfileDirectory(peer.Name)
	if _, err := profilestore.Load(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	invitation, err := enrollment.InviteMember(ctx, operator, peer, siteCap)
	if err != nil {
		return fmt.Errorf("invite %s: %w", peer.Name, err)
	}
	if peer.Role != protocol.RoleSite {
		err = enrollment.JoinAlliance(ctx, directory, invitation, nil)
	} else if _, err = state.Create(directory, siteCap); err == nil || errors.Is(err, fs.ErrExist) {
		err = agent.JoinAlliance(ctx, directory, invitation)
	}
	if err != nil {
		return fmt.Errorf("join %s: %w", peer.Name, err)
	}
	c.addProcess(peer, "")
	return nil
}

// StartProcesses starts processes and waits until each serves.
func (c *Cluster) StartProcesses(ctx context.Context, processes []*Process) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, process := range processes {
		group.Go(func() error {
			isChild := process.childPID.Load() != 0
			return WaitUntil(ctx, readinessTimeout, process.Name+" to serve", func() (bool, error) {
				if !isChild {
					// A killed process keeps its PID until its disk writes end, so this one may yet exit.
					if process.GetPID() != 0 {
						return process.IsServing(ctx), nil
					}
					if err := process.Start(); err != nil {
						return false, err
					}
					isChild = true
				}
				return process.IsServing(ctx), process.RequireRunning()
			})
		})
	}
	return group.Wait()
}
