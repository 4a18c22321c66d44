package storage

import (
	"sort"
	"time"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/storage/catalog"
	"cirrus.example/cirrus/internal/storage/filestore"
)

const (
	day = 24 * time.Hour
	// The growth rate is the mean over growthPeriod, or over the pool's life if that is shorter.
	growthPeriod = 7 * day
	// minGrowthPeriod keeps the first burst of a new pool from looking like its daily rate.
	minGrowthPeriod = time.Hour
)

// estimateDaysUntilFull returns nil if the pool has not grown within growthPeriod.
func (n *Node) estimateDaysUntilFull(space protocol.DiskSpace) (*float64, error) {
	growth, err := catalog.Read(n.catalog, func(store kv.Reader) (float64, error) {
		return measureDailyGrowth(store, time.Now())
	})
	bytesPerDay := growth * float64(n.disk.GetStoredBytes())
	if err != nil || bytesPerDay == 0 {
		return nil, err
	}
	return new(float64(max(0, space.FreeBytes-filestore.ReservedSpace)) / bytesPerDay), nil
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
