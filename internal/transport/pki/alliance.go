package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// OperatorName is the name and the directory of the founding operator.
const OperatorName = "operator"

// GeneratePoolID returns a random pool ID.
func GeneratePoolID() string { return "cirrus-" + strings.ToLower(rand.Text()[:12]) }

// CreateAlliance creates the keys of a new alliance, and under directory one profile directory
// for the operator and for each node: "operator", "coordinator-1", ..., "storage-1", ....
func CreateAlliance(directory string, coordinatorAddresses, storageAddresses []string) (*protocol.Genesis, error) {
	return CreateZonedAlliance(directory, coordinatorAddresses, storageAddresses, nil)
}

// FormatNodeName returns the name of the founding node at index among those of role.
func FormatNodeName(role protocol.Role, index int) string { return fmt.Sprintf("%s-%d", role, index+1) }

// CreateZonedAlliance is CreateAlliance with zones, whose keys are results of FormatNodeName.
func CreateZonedAlliance(
	directory string, coordinatorAddresses, storageAddresses []string, zones protocol.Zones,
) (*protocol.Genesis, error) {
	addresses := slices.Sorted(slices.Values(slices.Concat(coordinatorAddresses, storageAddresses)))
	if len(coordinatorAddresses) == 0 || len(storageAddresses) == 0 ||
		len(addresses) != len(slices.Compact(addresses)) {
		return nil, fmt.Errorf("coordinator addresses %q and storage addresses %q must be non-empty and distinct",
			coordinatorAddresses, storageAddresses)
	}
	poolID := GeneratePoolID()
	authority, err := createAuthority(poolID)
	if err != nil {
		return nil, err
	}
	_, poolSecret, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	held, poolKey, err := newFoundingSecrets(poolSecret.Seed(), poolID)
	if err != nil {
		return nil, err
	}
	held.authority = authority
	genesis := &protocol.Genesis{Operator: OperatorName, ClusterVersion: protocol.LatestClusterVersion, Zones: zones}
	profiles := []profilestore.Profile{{Peer: protocol.Peer{Name: OperatorName, Role: protocol.RoleOperator}}}
	addNodes := func(role protocol.Role, addresses []string, nodeGenesis *protocol.Genesis) (nodes []protocol.Node) {
		for index, address := range addresses {
			name := FormatNodeName(role, index)
			nodes = append(nodes, protocol.Node{Name: name, Address: address})
			profiles = append(
				profiles,
				profilestore.Profile{
					Peer:    protocol.Peer{Name: name, Role: role},
					Address: address,
					Genesis: nodeGenesis,
				},
			)
		}
		return nodes
	}
	genesis.Coordinators = addNodes(protocol.RoleCoordinator, coordinatorAddresses, genesis)
	genesis.StorageNodes = addNodes(protocol.RoleStorage, storageAddresses, nil)

	issuer := newFoundingIssuer(held, storageAddresses)
	for _, profile := range profiles {
		profile.PoolKey = poolKey
		profile.Coordinators = coordinatorAddresses
		if err := issuer.CreateProfile(filepath.Join(directory, profile.Name), profile); err != nil {
			return nil, err
		}
	}
	return genesis, nil
}
