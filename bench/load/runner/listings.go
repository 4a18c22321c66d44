package runner

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/bench/load/history"
	"cirrus.example/cirrus/bench/load/workload"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// nodesPerVersion is the number of nodes from which each version before the latest is read.
const nodesPerVersion = 2

// readVersions reads the latest version from every node, and each other version of the run from two.
func (v *verifier) readVersions(ctx context.Context) error {
	start := v.GetTime()
	response, err := rpc.CallLeader(ctx, v.auditor, protocol.GetLatest, protocol.LatestRequest{})
	if err != nil {
		return err
	}
	latest, err := poollog.OpenCheckpoint(response.Note, v.auditor.Identity.PoolVerifier)
	if err != nil {
		return err
	}
	v.RecordEvent(history.LatestRead{Interval: v.EndInterval(start), Version: latest.N})

	var mutex sync.Mutex
	var nodes []protocol.Node
	allNodes := slices.Concat(v.directory.Coordinators, v.directory.StorageNodes)
	err = applyConcurrently(ctx, allNodes, concurrentReadCount, func(ctx context.Context, node protocol.Node) error {
		if v.recordListing(ctx, node, latest, latest.N) == nil {
			mutex.Lock()
			defer mutex.Unlock()
			nodes = append(nodes, node)
		}
		return nil
	})
	if err != nil || len(nodes) < nodesPerVersion {
		return err // The checker reports a version that too few nodes served.
	}
	var versions []int64
	for version := v.run.FirstVersion + int64(v.run.Runner) + 1; version < latest.N; version += int64(v.run.RunnerCount) {
		versions = append(versions, version)
	}
	return applyConcurrently(ctx, versions, concurrentReadCount, func(_ context.Context, version int64) error {
		successCount := 0
		for _, index := range v.run.Workload.NewRandom(workload.StreamVerification, int(version)).Perm(len(nodes)) {
			if v.recordListing(ctx, nodes[index], latest, version) != nil {
				continue
			}
			successCount++
			if successCount == nodesPerVersion {
				return nil
			}
		}
		return fmt.Errorf("version %d is not readable", version)
	})
}

func (v *verifier) recordListing(ctx context.Context, node protocol.Node, latest tlog.Tree, version int64) error {
	tree, err := v.listVersion(ctx, node.Address, latest, version)
	v.RecordEvent(
		history.Listing{Node: node.Name, Version: version, Root: tree.Hash.String(), Outcome: classifyReadError(err)},
	)
	return err
}

// listVersion records every entry of the latest version that the run added. Of an earlier version
// it reads only the last page, since the consistency proof covers the others.
func (v *verifier) listVersion(
	ctx context.Context,
	address string,
	latest tlog.Tree,
	version int64,
) (tree tlog.Tree, err error) {
	response, err := callNode(
		ctx,
		v.auditor,
		address,
		protocol.GetCheckpoint,
		protocol.CheckpointRequest{Version: version, KnownVersion: latest.N},
	)
	if err != nil {
		return tree, err
	}
	if tree, err = poollog.OpenVersion(response.Note, response.Prefix, v.auditor.Identity.PoolVerifier); err != nil {
		return tree, err
	} else if tree.N != version {
		return tree, fmt.Errorf("received the checkpoint of version %d", tree.N)
	}
	firstIndex := version - 1
	if version == latest.N {
		firstIndex = v.run.FirstVersion
	}
	err = poollog.VerifyConsistency(tree, latest, response.Proof)
	for pageIndex := firstIndex / protocol.PageSize; err == nil && pageIndex*protocol.PageSize < version; pageIndex++ {
		err = v.readPage(ctx, address, tree, pageIndex, version == latest.N)
	}
	return tree, err
}

func (v *verifier) readPage(
	ctx context.Context,
	address string,
	tree tlog.Tree,
	pageIndex int64,
	shouldRecordEntries bool,
) error {
	request := protocol.PageRequest{Version: tree.N, Start: pageIndex * protocol.PageSize}
	page, err := callNode(ctx, v.auditor, address, protocol.GetPage, request)
	if err != nil {
		return err
	}
	leafHashes := make([]tlog.Hash, len(page.Leaves))
	for offset, leaf := range page.Leaves {
		leafHashes[offset] = tlog.RecordHash([]byte(leaf))
		if shouldRecordEntries {
			entry, err := poollog.ParseLeaf(leaf, request.Start+int64(offset))
			if err != nil {
				return err
			}
			v.recordEntry(entry)
		}
	}
	return poollog.VerifyPage(tree, pageIndex, leafHashes, page.Proof)
}

func callNode[Request, Response any](
	ctx context.Context,
	caller *rpc.Client,
	address string,
	endpoint protocol.Endpoint[Request, Response],
	request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	return rpc.RetryTransient(
		ctx,
		func(ctx context.Context) (Response, error) { return rpc.Call(ctx, caller, address, endpoint, request) },
	)
}
