package filestore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/storage/periodic"
	"cirrus.example/cirrus/internal/storage/shardstore"
)

const (
	// ReservedSpace stays free of new files. Re-encoding may use it down to minFreeSpace, because
	// it needs space before it frees more. The rest is for the indexes.
	ReservedSpace = 256 << 20
	minFreeSpace  = 64 << 20
	// minScratchSpace stays free of temporary files.
	minScratchSpace = 512 << 20
	// indexSpace stays free after all admitted shards. Without its indexes, a node collects no garbage.
	indexSpace = 32 << 20
	// Free space is low below this fraction of the shards' size, which on a dedicated disk is 80% use.
	lowSpaceDivisor   = 4
	diskCheckInterval = 500 * time.Millisecond
	// segmentCheckInterval keeps the check of 10,000 segments below 1% of a core.
	segmentCheckInterval = 5 * time.Second
	// diskStallTimeout is the age of a write at which the node stops taking more.
	diskStallTimeout = 5 * time.Second
	// stallProbeInterval bounds the time in which a stall is noticed without a shard write.
	stallProbeInterval = 2 * time.Second
)

// errSlotConflict means that a node already holds another shard of the same attempt.
var errSlotConflict = errors.New("the node holds another shard of this attempt")

// Disk is the node's shard store, with its health.
type Disk struct {
	*shardstore.Store
	directory string
	// capacity, if not zero, replaces the size of the file system.
	capacity  int64
	onWritten func(protocol.Attempt)
	reads     *readSlots
	// writeMeter omits repairs, which one disk makes alone.
	writeMeter writeMeter
	// streams is read-locked by each shard stream that may write.
	streams sync.RWMutex

	mutex sync.Mutex
	// failure is set from a failed write until a probe succeeds.
	failure error
	space   protocol.DiskSpace
	writes  map[protocol.Attempt]*shardWrite
	// admittedBytes is the size of the shards that are being written.
	admittedBytes atomic.Int64
	// admissionMutex serializes reserveSpace.
	admissionMutex sync.Mutex
	// probeStartTime is nil unless probeForStall is writing.
	probeStartTime atomic.Pointer[time.Time]
}

// shardWrite is one or more concurrent writes of the same shard.
type shardWrite struct {
	startTime   time.Time
	shardDigest uint64
	count       int
}

// OpenDisk opens the shard store in directory, and calls onWritten after each write.
func OpenDisk(directory string, capacity int64, onWritten func(protocol.Attempt)) (*Disk, error) {
	store, err := shardstore.Open(directory)
	if err != nil {
		return nil, err
	}
	opened := &Disk{
		Store: store, directory: directory, capacity: capacity, onWritten: onWritten,
		writes: map[protocol.Attempt]*shardWrite{}, reads: newReadSlots(),
	}
	_ = opened.checkDisk() // monitorDisk reports a failure.
	return opened, nil
}

// GetDirectory returns the directory of the shards.
func (d *Disk) GetDirectory() string { return d.directory }

// Close waits for the shard streams, whose context must have ended, and closes the store.
func (d *Disk) Close() error {
	d.streams.Lock()
	defer d.streams.Unlock()
	return d.Store.Close()
}

// writeShard returns nil once shard is durable. It never replaces another shard of attempt, so a
// delayed write for an outdated membership cannot destroy one that a layout relies on.
func (d *Disk) writeShard(attempt protocol.Attempt, shard []byte, shardDigest uint64) error {
	err := d.putShard(attempt, shard, shardDigest, false)
	if err == nil {
		d.writeMeter.addBytes(len(shard))
	}
	return err
}

// ReplaceShard is writeShard for a shard that was verified against the committed layout.
func (d *Disk) ReplaceShard(attempt protocol.Attempt, shard []byte, shardDigest uint64) error {
	return d.putShard(attempt, shard, shardDigest, true)
}

func (d *Disk) putShard(attempt protocol.Attempt, shard []byte, shardDigest uint64, mayReplace bool) error {
	if err := d.checkHealth(); err != nil {
		return err
	}
	if err := d.startWrite(attempt, shardDigest); err != nil {
		return err
	}
	defer d.finishWrite(attempt)
	if err := d.reserveSpace(attempt, int64(len(shard))); err != nil {
		return err
	}
	defer d.admittedBytes.Add(-int64(len(shard)))
	if !mayReplace && d.holdsOtherShard(attempt, shardDigest) {
		return errSlotConflict
	}
	err := d.Put(attempt, shard, shardDigest)
	d.onWritten(attempt)
	if err != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.failure = err
	}
	return err
}

// reserveSpace adds shardSize to admittedBytes if the shard fits. It measures the disk, since the
// whole reserve can arrive within diskCheckInterval.
func (d *Disk) reserveSpace(attempt protocol.Attempt, shardSize int64) error {
	d.admissionMutex.Lock()
	defer d.admissionMutex.Unlock()
	// In this order, a write that ends meanwhile is counted at least once.
	admittedBytes := d.admittedBytes.Load()
	space, err := d.measureSpace()
	if err != nil {
		return err
	}
	if space.FreeBytes-admittedBytes-shardSize < indexSpace ||
		(space.FreeBytes < minFreeSpace && !d.holdsLargerShard(attempt, shardSize)) {
		return fmt.Errorf("%s has no space for a shard of %d bytes: %d are free, and %d are being written",
			d.directory, shardSize, space.FreeBytes, admittedBytes)
	}
	d.admittedBytes.Add(shardSize)
	return nil
}

// holdsLargerShard reports whether garbage collection will free at least shardSize once attempt is committed.
func (d *Disk) holdsLargerShard(attempt protocol.Attempt, shardSize int64) bool {
	largestSize, err := d.GetLargestShardSize(attempt.FileDigest)
	return err == nil && largestSize >= shardSize
}

func (d *Disk) holdsOtherShard(attempt protocol.Attempt, shardDigest uint64) bool {
	existing, err := d.Get(attempt)
	defer bufferpool.Put(existing)
	return err == nil && erasure.ComputeShardDigest(existing) != shardDigest
}

func (d *Disk) startWrite(attempt protocol.Attempt, shardDigest uint64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.writes[attempt] == nil {
		d.writes[attempt] = &shardWrite{startTime: time.Now(), shardDigest: shardDigest}
	}
	if d.writes[attempt].shardDigest != shardDigest {
		return errSlotConflict
	}
	d.writes[attempt].count++
	return nil
}

func (d *Disk) finishWrite(attempt protocol.Attempt) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.writes[attempt].count--
	if d.writes[attempt].count == 0 {
		delete(d.writes, attempt)
	}
}

// IsWriting reports whether a write of the shard of attempt is in progress.
func (d *Disk) IsWriting(attempt protocol.Attempt) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.writes[attempt] != nil
}

func (d *Disk) getSpace() protocol.DiskSpace {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.space
}

// CheckWritable fails unless the disk takes the shards of new files.
func (d *Disk) CheckWritable() error {
	if d.getSpace().IsFull {
		return fmt.Errorf("%s has under %d MiB free; enlarge it or add storage nodes", d.directory, ReservedSpace>>20)
	}
	return d.checkReserve()
}

// CheckScratchSpace fails unless temporary files can grow without making the disk full. It measures the disk.
func (d *Disk) CheckScratchSpace() error {
	usage, err := vfs.Default.GetDiskUsage(d.directory)
	if err == nil && usage.AvailBytes < minScratchSpace {
		return fmt.Errorf("%s has under %d MiB free", d.directory, minScratchSpace>>20)
	}
	return err
}

// checkReserve fails unless the disk takes the shards of re-encoded files.
func (d *Disk) checkReserve() error {
	if d.getSpace().FreeBytes < minFreeSpace {
		return fmt.Errorf("%s has under %d MiB free; enlarge it, or delete other files", d.directory, minFreeSpace>>20)
	}
	return d.checkHealth()
}

// checkHealth fails while the disk is stalled or failing.
func (d *Disk) checkHealth() error {
	if d.hasStalledWrite() {
		return fmt.Errorf("a write to %s has taken over %s", d.directory, diskStallTimeout)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.failure
}

func (d *Disk) hasStalledWrite() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	probeStartTime := d.probeStartTime.Load()
	isStalled := probeStartTime != nil && time.Since(*probeStartTime) > diskStallTimeout
	for _, write := range d.writes {
		isStalled = isStalled || time.Since(write.startTime) > diskStallTimeout
	}
	return isStalled
}

// getHealth fills in the fields that describe the disk.
func (d *Disk) getHealth(name string) protocol.StorageHealth {
	space, hasReserve := d.getSpace(), d.checkReserve() == nil
	return protocol.StorageHealth{
		Name: name, IsWritable: d.CheckWritable() == nil, HasReserve: hasReserve, Disk: space,
		TakesSmallerShards: !hasReserve && space.FreeBytes > indexSpace && d.checkHealth() == nil,
		IsStalled:          d.hasStalledWrite() || d.reads.isStalled(),
	}
}

func (d *Disk) monitorDisk(ctx context.Context) {
	periodic.Run(ctx, "the disk check", diskCheckInterval, func(context.Context) error {
		if err := d.checkDisk(); err != nil {
			return err
		}
		return d.CheckWritable()
	})
}

func (d *Disk) monitorStalls(ctx context.Context) {
	periodic.Run(ctx, "the stall probe", stallProbeInterval, func(context.Context) error { return d.probeForStall() })
}

// probeForStall syncs one byte. A fit blocks on a stalled disk before it writes any shard.
func (d *Disk) probeForStall() error {
	d.probeStartTime.Store(new(time.Now()))
	defer d.probeStartTime.Store(nil)
	file, err := os.OpenFile(filepath.Join(d.directory, "stall-probe"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.Sync(), file.Close())
}

func (d *Disk) monitorSegments(ctx context.Context) {
	periodic.Run(ctx, "the segment check", segmentCheckInterval, func(context.Context) error {
		return d.VerifySegments()
	})
}

// checkDisk measures the free space, and probes a disk whose last write failed.
func (d *Disk) checkDisk() error {
	space, err := d.measureSpace()
	if err == nil && d.checkHealth() != nil {
		err = durable.WriteFile(filepath.Join(d.directory, "probe"), []byte{0})
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.failure = err
	d.space = space
	return err
}

func (d *Disk) measureSpace() (space protocol.DiskSpace, err error) {
	usage, err := vfs.Default.GetDiskUsage(d.directory)
	if err != nil {
		return space, err
	}
	space.TotalBytes = int64(usage.TotalBytes)
	space.FreeBytes = int64(usage.AvailBytes)
	if d.capacity != 0 {
		space.TotalBytes = d.capacity
		space.FreeBytes = min(space.FreeBytes, d.capacity-d.GetStoredBytes())
	}
	space.IsFull = space.FreeBytes < ReservedSpace
	space.IsLow = space.IsFull || space.FreeBytes < d.GetStoredBytes()/lowSpaceDivisor
	return space, nil
}
