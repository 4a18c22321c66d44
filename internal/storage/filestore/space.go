package storage

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/erasure"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/catalog"
)

const (
	day = 24 * time.Hour
	// The growth rate is the mean over growthPeriod, or over the pool's life if that is shorter.
	growthPeriod = 7 * day
	// minGrowthPeriod keeps the first burst of a new pool from looking like its daily rate.
	minGrowthPeriod = time.Hour
)

// listDisks returns the names of the target nodes whose last reported disk space matches.
func (n *Node) listDisks(matches func(protocol.DiskSpace) bool) []string {
	names := protocol.ListNames(n.members.GetSnapshot().GetTargetNodes())
	return slices.DeleteFunc(names, func(name string) bool {
		health := n.peers.getPeer(name).health.Load()
		return health == nil || !matches(health.Disk)
	})
}

func (n *Node) listFullNodes() []string {
	return n.listDisks(func(space protocol.DiskSpace) bool { return space.IsFull })
}

func (n *Node) isSpaceLow() bool {
	return len(n.listDisks(func(space protocol.DiskSpace) bool { return space.IsLow })) > 0
}

// checkSpace refuses a new file if full disks alone leave too few nodes, since no retry can help.
func (n *Node) checkSpace() error {
	nodeCount := len(n.members.GetSnapshot().GetTargetNodes())
	fullNodes := n.listFullNodes()
	if nodeCount-len(fullNodes) > erasure.GetFaultCount(nodeCount) {
		return nil
	}
	return protocol.NewError(protocol.CodeStorageFull,
		"the disks of storage nodes %s are full; the alliance operator must enlarge them or add storage nodes",
		strings.Join(fullNodes, ", "))
}

func (n *Node) getWriteProblem(context.Context, protocol.Peer, protocol.Empty) (string, error) {
	if err := n.checkSpace(); err != nil {
		return protocol.ConvertError(err).Message, nil
	}
	if plan := n.planWrite(); plan.writableCount <= plan.faultCount {
		return fmt.Sprintf("%d of %d storage nodes are writable, and a batch needs %d; tell the operator",
			plan.writableCount, len(plan.nodes), plan.faultCount+1), nil
	}
	if n.catalog.IsLagging() {
		return "the storage nodes that answer do not follow the ledger; tell the operator", nil
	}
	return "", nil
}

// estimateDaysUntilFull returns nil if the pool has not grown within growthPeriod.
func (n *Node) estimateDaysUntilFull(space protocol.DiskSpace) (*float64, error) {
	growth, err := catalog.Read(n.catalog, func(store kv.Reader) (float64, error) {
		return measureDailyGrowth(store, time.Now())
	})
	bytesPerDay := growth * float64(n.disk.GetStoredBytes())
	if err != nil || bytesPerDay == 0 {
		return nil, err
	}
	return new(float64(max(0, space.FreeBytes-reservedSpace)) / bytesPerDay), nil
}

// measureDailyGrowth returns the pool log's new entries in a day, as a share of its length. The
// log needs no further state for this, and a restart or a repair does not distort it.
func measureDailyGrowth(store kv.Reader, now time.Time) (growth float64, err error) {
	version := poollog.GetVersion(store)
	if version == 0 {
		return 0, nil
	}
	getAge := func(index int) time.Duration {
		entry, readError := poollog.GetEntry(store, int64(index))
		if readError != nil {
			err = readError
			return 0
		}
		return now.Sub(time.UnixMilli(entry.TimeMs))
	}
	period := min(max(getAge(0), minGrowthPeriod), growthPeriod)
	oldCount := sort.Search(int(version), func(index int) bool { return getAge(index) <= period })
	recentShare := float64(version-int64(oldCount)) / float64(version)
	return recentShare * float64(day) / float64(period), err
}
