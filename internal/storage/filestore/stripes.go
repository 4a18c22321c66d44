package filestore

import (
	"context"
	"crypto/rand"
	"math"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/filecache"
)

// Each write costs every node a request, an index record and a layout, whatever its size. A node therefore spaces its
// writes by an interval that grows with the nodes, and packs the batches that arrive in between into one stripe. Below
// that rate, no batch waits. See journal/packed-stripes.md.

const (
	// stripeIntervalPerNode limits the whole exchange to about 170 writes a second, unless they are full stripes.
	stripeIntervalPerNode = 6 * time.Millisecond
	maxStripeInterval     = 200 * time.Millisecond
	// stripeBurstCount is the number of unused intervals that a pause saves, so that chance makes no batch wait.
	stripeBurstCount = 8
	// maxStripeShardSize is where a shard's bytes cost several times its request. A read of one batch takes whole shards.
	maxStripeShardSize = 512 << 10
	// A packed batch that is never registered stays with its neighbours, outside any quota. So its site's batches are
	// written alone, until it has registered wasteFactor times as many bytes. It can save up to maxWasteBalance.
	wasteFactor     = 8
	maxWasteBalance = 64 << 20
)

// Batch is the file of an upload.
type Batch struct {
	Site       string
	File       filecache.File
	Compressor *batchfile.Compressor
	// Register is the type Register, and reports that the ledger already had the release.
	Register func(context.Context, protocol.Layout) (isRepeat bool, _ error)
	// OnWait, if not nil, gets the time for which the batch waited for its stripe to start.
	OnWait func(time.Duration)
}

// StoreBatch is StoreFile for a batch, which is compressed, and may get the wide code or share a stripe.
func (s *Store) StoreBatch(ctx context.Context, batch Batch) error {
	stored := CompressFile(batch.File, batch.Compressor)
	defer stored.Release()
	var joined *stripe
	writeFirst := func(ctx context.Context) (*protocol.Layout, error) {
		joinTime := time.Now()
		if joined = s.packer.joinStripe(batch.Site, stored, s.getStripeLimits()); joined == nil {
			return s.writeBatches(ctx, stored)
		}
		select {
		case <-joined.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if batch.OnWait != nil {
			batch.OnWait(joined.startTime.Sub(joinTime))
		}
		return joined.layout, joined.err
	}
	var isPacked, isRegistered bool
	err := s.storeWithRetries(ctx, stored, func(ctx context.Context, layout protocol.Layout) error {
		isRepeat, err := batch.Register(ctx, layout)
		isPacked, isRegistered = layout.IsStripe(), err == nil && !isRepeat
		return err
	}, writeFirst)
	if size := int64(len(stored.Content)); isRegistered {
		s.packer.addBalance(batch.Site, size)
	} else if isPacked || (joined != nil && ctx.Err() != nil) {
		s.packer.addBalance(batch.Site, -wasteFactor*size)
	}
	return err
}

// stripeLimits has a maxSize of zero if no stripe may be written.
type stripeLimits struct {
	interval time.Duration
	maxSize  int
}

func (s *Store) getStripeLimits() stripeLimits {
	directory := s.members.GetSnapshot()
	if !directory.HasClusterVersion(protocol.ClusterVersion5) {
		return stripeLimits{}
	}
	// With nodes down, a stripe is smaller. Its shards would otherwise be too large for the shared connections.
	plan := s.PlanWrite()
	return stripeLimits{
		interval: min(maxStripeInterval, time.Duration(len(plan.Nodes))*stripeIntervalPerNode),
		maxSize:  maxStripeShardSize * max(1, plan.WritableCount-plan.FaultCount),
	}
}

// stripe holds a reference to each of its files until it starts.
type stripe struct {
	files []StoredFile
	size  int
	timer *time.Timer
	// The other fields are set before done is closed.
	startTime time.Time
	layout    *protocol.Layout
	err       error
	done      chan struct{}
}

// packer is safe for concurrent use.
type packer struct {
	writeFile func(context.Context, StoredFile) (*protocol.Layout, error)

	mutex sync.Mutex
	// open is the stripe that takes files, or nil.
	open *stripe
	// nextTime is when the next write is due.
	nextTime time.Time
	// balances maps a site to its registered bytes, less wasteFactor times those that it has wasted.
	balances map[string]int64
}

// joinStripe returns nil if the caller should write file alone, and at once.
func (p *packer) joinStripe(site string, file StoredFile, limits stripeLimits) *stripe {
	size := len(file.Content)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if 2*size > limits.maxSize || p.balances[site] < 0 {
		return nil
	}
	if p.open != nil {
		if slices.ContainsFunc(p.open.files, func(packed StoredFile) bool { return packed.Digest == file.Digest }) {
			return p.open
		}
		if p.open.size+size > limits.maxSize {
			p.startOpenStripe(limits)
		}
	}
	if p.open == nil {
		if earliest := time.Now().Add(-stripeBurstCount * limits.interval); p.nextTime.Before(earliest) {
			p.nextTime = earliest
		}
		delay := time.Until(p.nextTime)
		if delay <= 0 {
			p.nextTime = p.nextTime.Add(limits.interval)
			return nil
		}
		p.openStripe(delay, limits)
	}
	joined := p.open
	file.Retain()
	joined.files = append(joined.files, file)
	joined.size += size
	// The next file is probably as large as this one.
	if joined.size+size > limits.maxSize || len(joined.files) == protocol.MaxPackedFileCount {
		p.startOpenStripe(limits)
	}
	return joined
}

// openStripe requires the mutex, and that no stripe is open.
func (p *packer) openStripe(delay time.Duration, limits stripeLimits) *stripe {
	opened := &stripe{done: make(chan struct{})}
	p.open = opened
	opened.timer = time.AfterFunc(delay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.open == opened {
			p.startOpenStripe(limits)
		}
	})
	return opened
}

// HoldStripe makes an idle node pack every batch until startWrite is called, with at least one. Tests use it to choose
// the batches of a stripe.
func (s *Store) HoldStripe() (countFiles func() int, startWrite func()) {
	s.packer.mutex.Lock()
	defer s.packer.mutex.Unlock()
	held := s.packer.openStripe(math.MaxInt64, stripeLimits{})
	return func() int {
		s.packer.mutex.Lock()
		defer s.packer.mutex.Unlock()
		return len(held.files)
	}, func() { held.timer.Reset(0) }
}

// startOpenStripe requires the mutex. The write has its own context, because it outlives a site that disconnects.
func (p *packer) startOpenStripe(limits stripeLimits) {
	started := p.open
	started.timer.Stop()
	started.startTime = time.Now()
	p.open, p.nextTime = nil, started.startTime.Add(limits.interval)
	go func() {
		defer close(started.done)
		ctx, cancel := context.WithTimeout(context.Background(), StoreTimeout)
		defer cancel()
		packed := packFiles(started.files)
		defer packed.Release()
		started.layout, started.err = p.writeFile(ctx, packed)
	}()
}

func (p *packer) addBalance(site string, byteCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.balances[site] = min(p.balances[site]+byteCount, maxWasteBalance)
}

// packFiles takes over the references of files. One file makes no stripe.
func packFiles(files []StoredFile) StoredFile {
	if len(files) == 1 {
		return files[0]
	}
	packed := StoredFile{IsCompressed: true}
	storedSize := 0
	for _, file := range files {
		storedSize += len(file.Content)
	}
	content := bufferpool.Get(storedSize)[:0]
	for _, file := range files {
		described := protocol.PackedFile{FileDigest: file.Digest, FileSize: file.size}
		if file.IsCompressed {
			described.CompressedSize = int64(len(file.Content))
		}
		packed.packedFiles = append(packed.packedFiles, described)
		packed.size += file.size
		content = append(content, file.Content...)
		file.Release()
	}
	packed.File = filecache.File{Content: content, ReferenceCount: bufferpool.Share(content)}
	rand.Read(packed.Digest[:])
	return packed
}
