package tiles

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/tile"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/rpc/rpctest"
)

const testTileCount = 3

// sealTestTiles seals testTileCount tiles of events, and returns how many the ledger has. beforeWrite and afterApply
// take the index of a tile.
func sealTestTiles(t *testing.T, beforeWrite func(int) error, afterApply func(int)) (sealedCount int, _ error) {
	l := ledgertest.NewLedger(0, false)
	for index := range testTileCount * ledger.MaxTileRecordCount {
		ledgertest.MustExecute(l, ledgertest.Operator,
			ledger.Invite{Peer: protocol.Peer{Name: fmt.Sprint("reader-", index), Role: protocol.RoleReader}})
	}
	directory, alliance := ledger.GetDirectory(l), rpctest.StartAlliance(t, 1)
	node := alliance.StorageNodes[0]
	var files sync.Map
	node.Router.Handle(protocol.StoreTile.Path, rpc.NewCallHandler(
		func(_ context.Context, _ protocol.Peer, file []byte) (protocol.Layout, error) {
			files.Store(digest.Sum(file), file)
			decoded, _ := tile.Decode(file) // The sealer has encoded it.
			return ledgertest.NewLayout(directory, digest.Sum(file), digest.Sum(file)),
				beforeWrite(int(decoded.Start / ledger.MaxTileRecordCount))
		}))
	node.Router.Handle(protocol.ReadTile.Path, rpc.NewCallHandler(
		func(_ context.Context, _ protocol.Peer, layout protocol.Layout) ([]byte, error) {
			stored, _ := files.Load(layout.FileDigest)
			file, _ := stored.([]byte)
			return file, nil
		}))
	_, err := rpc.RetryTransient(t.Context(), func(ctx context.Context) ([]byte, error) {
		return rpc.Call(ctx, alliance.Operator, node.Address, protocol.ReadTile, protocol.Layout{})
	})
	require.NoError(t, err)

	var mutex sync.Mutex
	sealer := Sealer{
		Policy: SealPolicy{MinRecordCount: ledger.MaxTileRecordCount},
		Store: &Store{
			client:    alliance.Operator,
			listNodes: func() []protocol.Node { return []protocol.Node{{Address: node.Address}} },
		},
		ViewLedger: func(read func(kv.Reader)) {
			mutex.Lock()
			defer mutex.Unlock()
			read(l)
		},
		Propose: func(_ context.Context, command ledger.SealTile) error {
			mutex.Lock()
			_, err := ledgertest.Execute(l, ledgertest.Coordinator, command)
			mutex.Unlock()
			afterApply(int(command.Start / ledger.MaxTileRecordCount))
			return err
		},
	}
	err = sealer.sealTiles(t.Context(), protocol.TileEvents, sealer.countRecords(protocol.TileEvents),
		rate.NewLimiter(rate.Inf, 0))
	return int(ledger.GetSealedEnd(l, protocol.TileEvents) / ledger.MaxTileRecordCount), err
}

// A tile takes three round trips to the storage nodes, and a busy ledger fills several in that time.
func TestSealWaitsOnlyUntilThePrecedingOneIsApplied(t *testing.T) {
	var applies sync.WaitGroup
	applies.Add(testTileCount)
	sealedCount, err := sealTestTiles(t, func(int) error { return nil }, func(int) {
		applies.Done()
		applies.Wait()
	})
	require.NoError(t, err)
	require.Equal(t, testTileCount, sealedCount)
}

func TestFailedWriteStopsOnlyTheLaterSeals(t *testing.T) {
	sealedCount, err := sealTestTiles(t, func(index int) error {
		if index == 1 {
			return errors.New("scripted failure")
		}
		return nil
	}, func(int) {})
	require.ErrorContains(t, err, "scripted failure")
	require.Equal(t, 1, sealedCount)
}
