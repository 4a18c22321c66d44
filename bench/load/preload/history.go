package preload

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

const (
	chunkSize = 4096
	// sealsPerTransaction bounds the memory of one update.
	sealsPerTransaction = 256
)

// preloader holds the state of one call of AddReleases.
type preloader struct {
	*history
	stores []core.Store
	// state lacks the records of the chunks.
	state  *recorder
	output *pairWriter
	// tiles and catalogs are nil for a history that is not sealed.
	tiles    *tileWriter
	catalogs *catalogWriter
	seals    []storedSeal
}

func writeHistory(
	ctx context.Context, stores []core.Store, storageDirectories map[string]string, options Options,
) (err error) {
	p := &preloader{stores: stores, state: newRecorder(kv.NewMemory(), options.HasLayouts)}
	for key, value := range core.NewStateReader(stores[0]).Scan(nil, nil) {
		p.state.Memory.Set(key, value)
	}
	l := &ledgertest.Ledger{ReadWriter: p.state, TimeMs: time.Now().UnixMilli(), IsSigned: true}
	if _, err := ledger.GetDirectory(l).FindTable(TableName); err == nil {
		return fmt.Errorf("the ledger already has the table %s; preload a new alliance", TableName)
	}
	colluderCount := ledger.GetDirectory(l).ColluderCount
	policy := prepareTable(l)
	p.history = &history{options, ledger.GetDirectory(l), policy, l.TimeMs}
	if err := p.applyReleases(p.state, 1); err != nil {
		return err
	}
	if len(storageDirectories) > 0 {
		if p.tiles, err = openTileWriter(p.state, storageDirectories); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, p.tiles.close()) }()
		if p.catalogs, err = openCatalogWriter(p.state, storageDirectories); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, p.catalogs.close()) }()
	}
	p.output = newPairWriter(p.commitPairs)
	defer func() { err = errors.Join(err, p.output.close()) }()
	p.output.addPairs(p.state.takeWrites())
	firstChunkStarts := getRecordEnds(p.state)
	if err := p.writeChunks(ctx, options.ReleaseCount-minReleaseCount); err != nil {
		return err
	}
	if p.tiles != nil {
		if err := p.tiles.markChecked(layoutlog.GetTotals(p.state).Revision); err != nil {
			return err
		}
	}
	if err := p.applyReleases(p.state, 1); err != nil {
		return err
	}
	for _, site := range policy.Validators {
		suspension := ledger.SetSuspension{Name: site, IsSuspended: true, Reason: "generated history"}
		ledgertest.MustExecute(l, ledgertest.Operator, suspension)
	}
	ledgertest.MustExecute(l, ledgertest.Operator, ledger.SetColluderCount{ColluderCount: colluderCount})
	p.output.addPairs(p.state.takeWrites())
	if err := p.output.close(); err != nil || p.tiles == nil {
		return err
	}
	return p.applySeals(firstChunkStarts)
}

// writeChunks leaves in p.state the counters and hashes that follow releaseCount more releases.
func (p *preloader) writeChunks(ctx context.Context, releaseCount int) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	chain := newHashChain(p.state)
	progressLimit := rate.Sometimes{Interval: time.Minute}
	var queue []chan *chunk
	for start := 0; start < releaseCount || len(queue) > 0; queue = queue[1:] {
		for ; start < releaseCount && len(queue) < runtime.GOMAXPROCS(0); start += chunkSize {
			result := make(chan *chunk, 1)
			state := p.state.Clone()
			skippedCount := start
			workers.Go(func() {
				result <- p.buildChunk(state, skippedCount, min(chunkSize, releaseCount-skippedCount), p.tiles)
			})
			queue = append(queue, result)
		}
		c := <-queue[0]
		if err := errors.Join(c.err, ctx.Err()); err != nil {
			return err
		}
		progressLimit.Do(func() { slog.Info("preloading", "version", c.ends[protocol.TileLeaves]) })
		chain.addChunk(c)
		p.output.addPairs(c.others)
		if p.tiles == nil {
			p.output.addPairs(c.records)
			continue
		}
		c.sealRecords(p.tiles, protocol.TileHashes)
		if c.err != nil {
			return c.err
		}
		p.seals = append(p.seals, c.seals...)
		p.catalogs.addChunk(c)
	}
	skipReleases(p.state.Memory, uint64(releaseCount), ledgertest.FileSize)
	trail := ledger.GetTrailHead(p.state)
	trail.Hash = chain.trailHash
	p.state.Memory.Set([]byte(trailKey), codec.Marshal(trail))
	for index, hash := range chain.hashes {
		p.state.Memory.Set(makeKey(poollog.HashPrefix, uint64(index)), hash[:])
	}
	return nil
}

// updateLedgers applies the same update to every coordinator.
func (p *preloader) updateLedgers(update func(kv.ReadWriter) error) error {
	failures := make([]error, len(p.stores))
	var group sync.WaitGroup
	for index, store := range p.stores {
		group.Go(func() {
			store.Update(true, func(transaction core.Transaction) {
				failures[index] = update(core.NewStateWriter(transaction))
			})
		})
	}
	group.Wait()
	return errors.Join(failures...)
}

func (p *preloader) commitPairs(pairs []pair) error {
	return p.updateLedgers(func(state kv.ReadWriter) error { return setPairs(state, pairs) })
}

// applySeals seals the records before the first chunk, and then commits the tiles of the chunks.
func (p *preloader) applySeals(firstChunkStarts map[protocol.TileKind]uint64) error {
	var firstSeals []storedSeal
	for _, kind := range protocol.TileKinds {
		seals, err := p.tiles.storeRange(p.state.Memory, kind, 0, firstChunkStarts[kind])
		if err != nil {
			return err
		}
		firstSeals = append(firstSeals, seals...)
	}
	// The ledgers never held the records of the chunks, and the checksum of no records is zero.
	for index := range p.seals {
		p.seals[index].command.Checksum = 0
	}
	for seals := range slices.Chunk(append(firstSeals, p.seals...), sealsPerTransaction) {
		err := p.updateLedgers(func(state kv.ReadWriter) (err error) {
			for _, seal := range seals {
				command := ledger.EncodeCommand(ledgertest.Coordinator, p.timeMs, seal.command)
				err = errors.Join(err, ledger.Apply(state, command).Err, setPairs(state, seal.retained))
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
