package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"cirrus.example/cirrus/internal/admin/health"
	"cirrus.example/cirrus/internal/base/cli"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	drainPollInterval = 200 * time.Millisecond
	// restoreStatusTimeout exceeds the time for which GetStatus probes silent nodes.
	restoreStatusTimeout = 5 * time.Second
)

func newAddNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "add-node",
		Short:   "Add a coordinator or storage node to the running exchange",
		Example: "  cirrus alliance add-node --profile operator --role storage --name storage-6 --address f.example:7401 --output storage-6",
	}
	var profile pki.Profile
	command.Flags().StringVar((*string)(&profile.Role), "role", "", "coordinator or storage")
	command.Flags().StringVar(&profile.Name, "name", "", "name of the new node")
	command.Flags().StringVar(&profile.Address, "address", "", "HOST:PORT at which members reach it")
	outputDirectory := command.Flags().String("output", "", "profile directory to create")
	cli.RequireFlags(command, "role", "name", "address", "output")
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		if !slices.Contains(protocol.NodeRoles, profile.Role) {
			return cli.NewUsageError("--role is %q; expected one of %v", profile.Role, protocol.NodeRoles)
		}
		if err := validateAddresses(profile.Address); err != nil {
			return err
		}
		if err := addNode(command.Context(), operator, profile, *outputDirectory); err != nil {
			return err
		}
		return cli.PrintLine(
			command,
			"Move %s to its host and run 'cirrus %s --dir %[1]s'. The node takes part once it has caught up.",
			*outputDirectory,
			profile.Role,
		)
	})
	return command
}

// getCheckedDirectory returns the directory, unless check refuses it. Like a refusal by the ledger, that
// advances the order revision, so that no delayed attempt of an earlier command takes effect afterwards.
func getCheckedDirectory(
	ctx context.Context, operator *rpc.Client, check func(*protocol.Directory) error,
) (*protocol.Directory, error) {
	directory, err := operator.GetDirectory(ctx, 0)
	if err != nil {
		return nil, err
	}
	if err := check(directory); err == nil || !directory.HasClusterVersion(protocol.ClusterVersion4) {
		return directory, err
	}
	// An empty change only advances the order revision.
	if _, err := rpc.CallLeader(ctx, operator, protocol.ChangeStorageNodes, protocol.StorageChange{}); err != nil {
		return nil, err
	}
	// A delayed attempt may have taken effect since the first read.
	if directory, err = operator.GetDirectory(ctx, 0); err != nil {
		return nil, err
	}
	return directory, check(directory)
}

// addNode reuses the profile of an interrupted call.
func addNode(ctx context.Context, operator *rpc.Client, profile pki.Profile, outputDirectory string) error {
	node := protocol.Node{Name: profile.Name, Address: profile.Address}
	// This also saves the newest key history, which the issuer reads.
	directory, err := getCheckedDirectory(ctx, operator, func(directory *protocol.Directory) error {
		// The ledger refuses this too, but by then a second profile would carry the name.
		return directory.CheckAddedStorageNode(node)
	})
	if err != nil {
		return err
	}
	issuer, err := pki.LoadIssuer(operator.Identity.Directory)
	if err != nil {
		return fmt.Errorf("only the founding operator's profile can add nodes: %w", err)
	}
	profile.PoolKey, profile.Coordinators = operator.Identity.PoolKey, rpc.ListAddresses(directory.Coordinators)
	existing, err := pki.LoadProfile(outputDirectory)
	if err != nil || existing.Peer != profile.Peer || existing.Address != profile.Address ||
		existing.PoolKey != profile.PoolKey {
		if err := issuer.CreateProfile(outputDirectory, profile); err != nil {
			return err
		}
	}
	if profile.Role == protocol.RoleCoordinator {
		if err := checkProfileGeneration(outputDirectory, directory.KeyHistory); err != nil {
			return err
		}
		if _, err = rpc.CallLeader(ctx, operator, protocol.AddCoordinator, node); err != nil {
			return err
		}
		// A rotation may have committed since the first check. A later one includes the added coordinator.
		if directory, err = operator.GetDirectory(ctx, 0); err == nil {
			err = checkProfileGeneration(outputDirectory, directory.KeyHistory)
		}
		if err != nil {
			err = fmt.Errorf("%s is added, but repeat this command before you start it: %w", node.Name, err)
		}
	} else {
		_, err = rpc.CallLeader(
			ctx,
			operator,
			protocol.ChangeStorageNodes,
			protocol.StorageChange{Add: []protocol.Node{node}},
		)
	}
	return err
}

// checkProfileGeneration refuses a coordinator's profile from before a rotation. Unlike a storage node, a
// coordinator cannot fetch the new keys.
func checkProfileGeneration(profileDirectory string, history protocol.KeyHistory) error {
	identity, err := pki.LoadIdentity(profileDirectory)
	if err == nil && identity.GetKeyHistory().GetNewestGeneration() < history.GetNewestGeneration() {
		return fmt.Errorf("%s holds a profile from before a key rotation; delete it, or choose another --output",
			profileDirectory)
	}
	return err
}

func newRemoveNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "remove-node",
		Short:   "Drain and remove a coordinator or storage node, running or not",
		Example: "  cirrus alliance remove-node --profile operator --name storage-2",
	}
	name := command.Flags().String("name", "", "name of the node")
	cli.RequireFlags(command, "name")
	runWithProfile(command, func(command *cobra.Command, operator *rpc.Client) error {
		err := removeNode(command.Context(), operator, *name)
		if errors.Is(err, errDrainFollowsResume) {
			return cli.PrintLine(command, "%s will be drained after 'cirrus alliance resume'. "+
				"If it still runs, repeat this command then, before you shut it down.", *name)
		}
		if err != nil {
			return err
		}
		return cli.PrintLine(command, "%s is removed and can be shut down.", *name)
	})
	return command
}

// errDrainFollowsResume reports a committed removal in a restored exchange, which moves no shard yet.
var errDrainFollowsResume = errors.New("the drain starts when the exchange is resumed")

var errNotANode = errors.New("not a node")

func removeNode(ctx context.Context, operator *rpc.Client, name string) error {
	hasName := func(node protocol.Node) bool { return node.Name == name }
	directory, err := getCheckedDirectory(ctx, operator, func(directory *protocol.Directory) error {
		if slices.ContainsFunc(directory.Coordinators, hasName) || directory.HasStorageNode(name) {
			return nil
		}
		nodes := slices.Concat(directory.Coordinators, directory.StorageNodes)
		return fmt.Errorf("%q is %w; the nodes are %v", name, errNotANode, nodes)
	})
	switch {
	case errors.Is(err, errNotANode):
		if isRemoved, callError := isNodeRemoved(ctx, operator, name, directory.IsRestoring); isRemoved ||
			callError != nil {
			return callError
		}
		return err
	case err != nil:
		return err
	case slices.ContainsFunc(directory.Coordinators, hasName):
		_, err = rpc.CallLeader(ctx, operator, protocol.RemoveCoordinator, protocol.Node{Name: name})
		return err
	}
	progress := cli.StartProgress("draining "+name, -1)
	defer progress.Finish()
	// The cluster version can rise during the drain, and the ledger then may not know name for a repeat.
	isBelowVersion4 := !directory.HasClusterVersion(protocol.ClusterVersion4)
	wasRunning := isBelowVersion4 && !directory.IsRestoring && isStorageNodeRunning(ctx, operator, directory, name)
	_, err = rpc.CallLeader(ctx, operator, protocol.ChangeStorageNodes, protocol.StorageChange{Remove: []string{name}})
	// The ledger lists the node until no layout counts on it.
	for err == nil && directory.HasStorageNode(name) {
		if directory.IsRestoring {
			if isStorageNodeRunning(ctx, operator, directory, name) {
				return fmt.Errorf("%s will be drained after 'cirrus alliance resume'; "+
					"keep it running until a repeat of this command then succeeds", name)
			}
			return errDrainFollowsResume
		}
		if err = rpc.Sleep(ctx, drainPollInterval); err == nil {
			directory, err = operator.GetDirectory(ctx, 0)
		}
		if err == nil && directory.HasStorageNode(name) {
			err = checkLostBatches(ctx, operator, directory)
		}
		progress.AddStep()
	}
	if err != nil {
		return err
	}
	// Unlike GetDirectory, GetKeyStatus waits for the archives.
	if _, err := rpc.CallLeader(ctx, operator, protocol.GetKeyStatus, protocol.Empty{}); err != nil {
		return fmt.Errorf("%s is drained, but a restore can undo that until this command succeeds: %w", name, err)
	}
	if isBelowVersion4 {
		return confirmArchivesBelowVersion4(ctx, operator, name, directory.StorageNodes, wasRunning)
	}
	return confirmRemainingArchives(ctx, operator, name)
}

// confirmRemainingArchives fails while a restore may need the archive of the removed storage node name.
func confirmRemainingArchives(ctx context.Context, operator *rpc.Client, name string) error {
	if _, err := rpc.CallLeader(ctx, operator, protocol.ConfirmArchives, protocol.Empty{}); err != nil {
		return fmt.Errorf("%s is removed, but keep its disk until a repeat of this command succeeds: %w", name, err)
	}
	return nil
}

// isNodeRemoved reports that name, which the directory lacks, belongs to a removed node. It returns false
// while a restore waits for archives, because the leader then refuses GetStatus.
// For a storage node, it also returns the error of confirmRemainingArchives.
func isNodeRemoved(ctx context.Context, operator *rpc.Client, name string, isRestoring bool) (bool, error) {
	statusContext := ctx
	if isRestoring {
		var cancel context.CancelFunc
		statusContext, cancel = context.WithTimeout(ctx, restoreStatusTimeout)
		defer cancel()
	}
	status, err := rpc.CallLeader(statusContext, operator, protocol.GetStatus, protocol.Empty{})
	switch {
	case err != nil && isRestoring:
		return false, ctx.Err()
	case err != nil:
		return false, err
	case slices.Contains(status.RemovedStorageNodes, name):
		if isRestoring {
			return true, nil // Resume waits for the archives.
		}
		return true, confirmRemainingArchives(ctx, operator, name)
	}
	// The replication group keeps the removed coordinators' names, and accepts a repeat for those only.
	_, err = rpc.CallLeader(ctx, operator, protocol.RemoveCoordinator, protocol.Node{Name: name})
	if protocol.GetCode(err) == protocol.CodeNotFound {
		return false, nil
	}
	return err == nil, err
}

// checkLostBatches fails if a migration waits for the operator. It asks one node in each call.
func checkLostBatches(ctx context.Context, operator *rpc.Client, directory *protocol.Directory) error {
	if len(directory.NextStorageNodes) == 0 {
		return nil
	}
	node := directory.NextStorageNodes[rand.IntN(len(directory.NextStorageNodes))]
	// A node that does not answer is asked again later.
	problems := health.FindLostBatches(ctx, operator, directory, node)
	if len(problems) == 0 {
		return nil
	}
	return fmt.Errorf("the migration cannot finish: %s; then repeat this command", strings.Join(problems, "; "))
}
