// Package localcluster runs the members of an alliance as processes on one machine.
//
// A cluster directory holds one profile directory for each member, and has no other state. Every
// operation completes whatever is missing, so an interrupted one can be repeated.
package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/base/filepaths"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// Nodes listen below the ephemeral port range, so that no outbound connection takes the port of
// a node that is restarting. Some virtual machine images start that range at 16,384.
const (
	minPort             = 10_000
	maxPort             = 16_383
	maxPortAttemptCount = 10_000
)

// ProcessRoles lists the roles that have a process.
var ProcessRoles = []protocol.Role{protocol.RoleCoordinator, protocol.RoleStorage, protocol.RoleSite}

// Cluster is a cluster directory. Set its fields before starting a process.
type Cluster struct {
	Directory    string
	LogDirectory string
	// Executable is the cirrus binary. It defaults to the running program.
	Executable string
	// IsDetached lets the processes outlive the program that starts them.
	IsDetached bool
	// Zones applies only when the alliance is created.
	Zones protocol.Zones

	mutex     sync.Mutex
	processes []*Process
}

// Open returns the cluster in directory, which need not exist yet.
func Open(directory string) (*Cluster, error) {
	directory, pathError := filepaths.MakeAbsolute(directory)
	executable, executableError := os.Executable()
	if err := errors.Join(pathError, executableError); err != nil {
		return nil, err
	}
	directory = filepath.Clean(directory)
	c := &Cluster{Directory: directory, LogDirectory: filepath.Join(directory, "logs"), Executable: executable}
	return c, c.loadProcesses()
}

func (c *Cluster) loadProcesses() error {
	entries, err := os.ReadDir(c.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		profile, err := profilestore.Load(c.GetProfileDirectory(entry.Name()))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if profile.Name == entry.Name() {
			c.addProcess(profile.Peer, profile.Address)
		}
	}
	return nil
}

func (c *Cluster) addProcess(peer protocol.Peer, address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, isFound := slices.BinarySearchFunc(c.processes, peer, func(process *Process, peer protocol.Peer) int {
		return cmp.Or(slices.Index(ProcessRoles, process.Role)-slices.Index(ProcessRoles, peer.Role),
			len(process.Name)-len(peer.Name), cmp.Compare(process.Name, peer.Name))
	})
	if !isFound && slices.Contains(ProcessRoles, peer.Role) {
		process := &Process{Peer: peer, Directory: c.GetProfileDirectory(peer.Name), Address: address, cluster: c}
		c.processes = slices.Insert(c.processes, index, process)
	}
}

// GetProfileDirectory returns the profile directory of the named member.
func (c *Cluster) GetProfileDirectory(name string) string { return filepath.Join(c.Directory, name) }

// OpenOperator returns a new client of the founding operator.
func (c *Cluster) OpenOperator() (*rpc.Client, error) {
	return rpc.OpenClient(c.GetProfileDirectory(pki.OperatorName))
}

// ListProcesses returns the processes with any of roles, ordered by role and number.
func (c *Cluster) ListProcesses(roles ...protocol.Role) []*Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(
		slices.Clone(c.processes),
		func(process *Process) bool { return !slices.Contains(roles, process.Role) },
	)
}

// FindProcess returns the process of the named member, or nil.
func (c *Cluster) FindProcess(name string) *Process {
	for _, process := range c.ListProcesses(ProcessRoles...) {
		if process.Name == name {
			return process
		}
	}
	return nil
}

// CreateAlliance writes the profiles of an operator and of nodes on free loopback ports.
func (c *Cluster) CreateAlliance(coordinatorCount, storageNodeCount int) error {
	addresses, err := ChooseAddresses(coordinatorCount + storageNodeCount)
	if err != nil {
		return err
	}
	if _, err := pki.CreateZonedAlliance(
		c.Directory,
		addresses[:coordinatorCount],
		addresses[coordinatorCount:],
		c.Zones,
	); err != nil {
		return err
	}
	return c.loadProcesses()
}

// ChooseAddresses draws ports at random, because clusters that scan in order all take the same
// ones, including those of each other's stopped nodes.
func ChooseAddresses(count int) (addresses []string, err error) {
	for range maxPortAttemptCount {
		address := fmt.Sprintf("127.0.0.1:%d", minPort+rand.IntN(maxPort-minPort+1))
		if err = reserveAddress(address); err == nil && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
		if len(addresses) == count {
			return addresses, nil
		}
	}
	return nil, errors.Join(
		fmt.Errorf("found %d of %d free ports from %d to %d", len(addresses), count, minPort, maxPort),
		err,
	)
}

// ApplyToProcesses runs action on all processes concurrently, and returns the first error.
func ApplyToProcesses(processes []*Process, action func(*Process) error) error {
	var group errgroup.Group
	for _, process := range processes {
		group.Go(func() error { return action(process) })
	}
	return group.Wait()
}

// Stop shuts down every process, clients before their servers, and keeps their data.
func (c *Cluster) Stop() (err error) {
	for _, role := range slices.Backward(ProcessRoles) {
		err = errors.Join(err, ApplyToProcesses(c.ListProcesses(role), (*Process).Stop))
	}
	return err
}
