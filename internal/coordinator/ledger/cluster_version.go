package ledger

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// Replicas of different releases must apply every command alike. So each change belongs to a
// cluster version, and is inactive until the ledger has that version:
//
//   - Add a new command to commandTable, with that version.
//   - Tag a new field of a command, at any depth, with `since:"N"` and omitempty. A command in which
//     the field is set is refused below version N.
//   - Guard any other change of behavior, the text of events and reasons included, with
//     HasClusterVersion. The earlier behavior stays, because replicas replay old logs.
//   - Tag a new field of a stored record with omitempty.

// clusterVersion repeats the FormatVersion of the alliance record, because every command reads it.
// It is absent in version 1.
var clusterVersion = newSingleton[protocol.ClusterVersion]("cluster-version")

// GetClusterVersion returns the cluster version.
func GetClusterVersion(store kv.Reader) protocol.ClusterVersion {
	if block := findBlockRecords(store); block != nil {
		return block.version
	}
	return max(clusterVersion.get(store), protocol.ClusterVersion1)
}

// HasClusterVersion reports whether the cluster version is at least version.
func HasClusterVersion(store kv.Reader, version protocol.ClusterVersion) bool {
	return GetClusterVersion(store) >= version
}

// CheckFormat refuses a store whose cluster version this release does not support.
func CheckFormat(store kv.Reader) error {
	if version := alliance.get(store).FormatVersion; version > protocol.LatestClusterVersion {
		return fmt.Errorf(
			"the ledger has cluster version %d, but this release supports up to version %d; upgrade this coordinator",
			version,
			protocol.LatestClusterVersion,
		)
	}
	return nil
}

// RaiseClusterVersion activates Version. It cannot be undone.
type RaiseClusterVersion struct {
	Version protocol.ClusterVersion
	// Coordinators names the coordinators that reported their support of Version.
	Coordinators []string
}

func (c RaiseClusterVersion) apply(tx *transaction) (empty protocol.Empty, _ error) {
	if HasClusterVersion(tx, c.Version) {
		return empty, nil
	}
	for _, node := range alliance.get(tx).Coordinators {
		if !slices.Contains(c.Coordinators, node.Name) {
			return empty, protocol.NewError(protocol.CodeConflict,
				"coordinator %s has not reported its support of cluster version %d", node.Name, c.Version)
		}
	}
	if c.Version > protocol.LatestClusterVersion {
		panic(fmt.Sprintf("the log raises the cluster version to %d; upgrade this coordinator", c.Version))
	}
	previousVersion := GetClusterVersion(tx)
	tx.setClusterVersion(c.Version)
	tx.limitEarlierLeavingNodes(previousVersion)
	tx.requestChargesOfEarlierJoins(previousVersion)
	tx.recordAction(protocol.Event{ClusterVersion: c.Version}, "raised the cluster version to %d", c.Version)
	tx.recomputeTotals()
	tx.adoptViews()
	tx.rejectReleasesWithoutQuorum()
	return empty, nil
}

func (tx *transaction) setClusterVersion(version protocol.ClusterVersion) {
	tx.updateAlliance(func(record *allianceRecord) { record.FormatVersion = version })
	if version > protocol.ClusterVersion1 {
		clusterVersion.set(tx, version)
	}
}

// findFieldVersion returns the highest `since` tag among the fields of value that are set.
func findFieldVersion(value reflect.Value) protocol.ClusterVersion {
	version := protocol.ClusterVersion1
	switch value.Kind() {
	case reflect.Pointer:
		if !value.IsNil() {
			version = findFieldVersion(value.Elem())
		}
	case reflect.Slice, reflect.Map:
		if elementKind := value.Type().Elem().Kind(); elementKind != reflect.Struct && elementKind != reflect.Pointer {
			break
		}
		for _, element := range value.Seq2() {
			version = max(version, findFieldVersion(element))
		}
	case reflect.Struct:
		for index := range value.NumField() {
			if field := value.Field(index); !field.IsZero() {
				since, _ := strconv.Atoi(value.Type().Field(index).Tag.Get("since")) // An untagged field gives zero.
				version = max(version, protocol.ClusterVersion(since), findFieldVersion(field))
			}
		}
	}
	return version
}
