package ledger

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

type gatedItem struct {
	Value int `cbor:",omitempty" since:"2"`
}

// gatedCommand is a command of version 1 with a nested field of version 2.
type gatedCommand struct{ Items []gatedItem }

func (gatedCommand) apply(*transaction) (protocol.Empty, error) { return protocol.Empty{}, nil }

func init() {
	gated := declareCommand[gatedCommand]("test-gated", protocol.ClusterVersion1, protocol.RoleCoordinator)
	commandTypes, commandNames = indexCommands(append(commandTable, gated))
}

var testCoordinator = protocol.Peer{Name: "a", Role: protocol.RoleCoordinator}

func newVersion1Store() *kv.Memory {
	store := kv.NewMemory()
	Initialize(store, &protocol.Genesis{Operator: "operator", Coordinators: []protocol.Node{{Name: "a"}, {Name: "b"}}})
	return store
}

func TestNewFieldIsRefusedUntilEveryCoordinatorSupportsIt(t *testing.T) {
	store := newVersion1Store()
	gated := gatedCommand{Items: []gatedItem{{}, {Value: 1}}}
	_, err := PrepareCommand(store, testCoordinator, 1, gatedCommand{Items: []gatedItem{{}}})
	require.NoError(t, err)
	_, err = PrepareCommand(store, testCoordinator, 1, gated)
	require.ErrorContains(t, err, "needs cluster version 2")
	require.ErrorContains(t, Apply(store, EncodeCommand(testCoordinator, 1, gated)).Err, "needs cluster version 2")

	raise := RaiseClusterVersion{Version: protocol.ClusterVersion2, Coordinators: []string{"a"}}
	require.ErrorContains(
		t,
		Apply(store, EncodeCommand(testCoordinator, 1, raise)).Err,
		"coordinator b has not reported",
	)
	require.False(t, GetDirectory(store).HasClusterVersion(protocol.ClusterVersion2))
	raise.Coordinators = []string{"a", "b"}
	require.NoError(t, Apply(store, EncodeCommand(testCoordinator, 1, raise)).Err)
	require.True(t, GetDirectory(store).HasClusterVersion(protocol.ClusterVersion2))

	encoded, err := PrepareCommand(store, testCoordinator, 1, gated)
	require.NoError(t, err)
	require.NoError(t, Apply(store, encoded).Err)
}

func TestReleaseOfVersion1StopsAtEveryCommandOfVersion2(t *testing.T) {
	store := newVersion1Store()
	Apply(store, EncodeCommand(testCoordinator, 1, RaiseClusterVersion{Version: 2, Coordinators: []string{"a", "b"}}))
	encoded, err := PrepareCommand(store, testCoordinator, 1, gatedCommand{})
	require.NoError(t, err)
	require.Error(t, codec.Format{Name: commandFormatName, Version: 1}.Unmarshal(encoded, new(envelope)))
	require.EqualValues(t, 2, alliance.get(store).FormatVersion)
}

func TestReplicaStopsAtWhatItDoesNotKnow(t *testing.T) {
	encode := func(version protocol.ClusterVersion, name string, body any) []byte {
		format := codec.Format{Name: commandFormatName, Version: int(version)}
		return format.Marshal(envelope{Name: name, Actor: testCoordinator, Body: codec.Marshal(body)})
	}
	nextVersion := protocol.LatestClusterVersion + 1
	require.NoError(t, Apply(newVersion1Store(), encode(1, "test-gated", gatedCommand{})).Err)
	for name, command := range map[string][]byte{
		"field":        encode(1, "test-gated", map[string]any{"Other": 1}),
		"nested field": encode(1, "test-gated", map[string]any{"Items": []any{map[string]any{"Other": 1}}}),
		"field type":   encode(1, "test-gated", map[string]any{"Items": "text"}),
		"command":      encode(1, "other", gatedCommand{}),
		"format":       encode(nextVersion, "test-gated", gatedCommand{}),
		"version":      encode(1, "raise-cluster-version", RaiseClusterVersion{nextVersion, []string{"a", "b"}}),
	} {
		require.Panics(t, func() { Apply(newVersion1Store(), command) }, name)
	}
}

// A zero field that is encoded would stop the replicas of the preceding release.
func TestGatedFieldsAreOmittedWhenEmpty(t *testing.T) {
	var checkType func(checked reflect.Type)
	checkType = func(checked reflect.Type) {
		switch checked.Kind() {
		case reflect.Pointer, reflect.Slice, reflect.Map:
			checkType(checked.Elem())
		case reflect.Struct:
			for index := range checked.NumField() {
				field := checked.Field(index)
				if field.Tag.Get("since") != "" {
					require.Regexp(t, "omitempty|omitzero", field.Tag, "%s.%s", checked, field.Name)
				}
				checkType(field.Type)
			}
		}
	}
	for commandType := range commandNames {
		checkType(commandType)
	}
}
