package storage

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"cirrus.example/cirrus/internal/durable"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/shardstore"
)

const (
	// reservedSpace stays free of shards, for the indexes.
	reservedSpace     = 256 << 20
	diskCheckInterval = 500 * time.Millisecond
	// segmentCheckInterval keeps the check of 10,000 segments below 1% of a core.
	segmentCheckInterval = 5 * time.Second
	// diskStallTimeout is the age of a write at which the node stops taking more.
	diskStallTimeout = 5 * time.Second
)

// disk is the node's shard store, with its health.
type disk struct {
	*shardstore.Store
	directory string
	onWritten func(protocol.Attempt)

	mutex sync.Mutex
	// failure is set from a failed write until a probe succeeds.
	failure         error
	writeStartTimes map[protocol.Attempt]time.Time
}

func openDisk(directory string, onWritten func(protocol.Attempt)) (*disk, error) {
	store, err := shardstore.Open(directory)
	return &disk{Store: store, directory: directory, onWritten: onWritten, writeStartTimes: map[protocol.Attempt]time.Time{}}, err
}

// writeShard returns nil once shard is durable.
func (d *disk) writeShard(attempt protocol.Attempt, shard []byte, shardDigest uint64) error {
	if err := d.checkWritable(); err != nil {
		return err
	}
	d.mutex.Lock()
	d.writeStartTimes[attempt] = time.Now()
	d.mutex.Unlock()

	err := d.Put(attempt, shard, shardDigest)
	d.onWritten(attempt)

	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.writeStartTimes, attempt)
	if err != nil {
		d.failure = err
	}
	return err
}

func (d *disk) isWriting(attempt protocol.Attempt) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return !d.writeStartTimes[attempt].IsZero()
}

func (d *disk) checkWritable() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, startTime := range d.writeStartTimes {
		if time.Since(startTime) > diskStallTimeout {
			return fmt.Errorf("a write to %s has taken over %s", d.directory, diskStallTimeout)
		}
	}
	return d.failure
}

func (d *disk) monitorDisk(ctx context.Context) {
	runPeriodically(ctx, "the disk check", diskCheckInterval, func(context.Context) error {
		err := d.probeDisk()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.failure = err
		return err
	})
}

func (d *disk) monitorSegments(ctx context.Context) {
	runPeriodically(ctx, "the segment check", segmentCheckInterval, func(context.Context) error {
		return d.VerifySegments()
	})
}

func (d *disk) probeDisk() error {
	usage, err := vfs.Default.GetDiskUsage(d.directory)
	if err == nil && usage.AvailBytes < reservedSpace {
		return fmt.Errorf("%s has under %d MiB free; free space or add a storage node", d.directory, reservedSpace>>20)
	}
	if err == nil && d.checkWritable() != nil {
		return durable.WriteFile(filepath.Join(d.directory, "probe"), []byte{0})
	}
	return err
}
