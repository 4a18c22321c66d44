package storage

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
)

const (
	// An upload counts as minUploadLoad downloads and one more for each MiB, up to maxUploadLoad.
	// That covers its shards, and anticipates its validators.
	minUploadLoad, maxUploadLoad = 2, 12
	// loadTolerance keeps the random differences between lightly loaded nodes from moving uploads.
	loadTolerance = 6
	// maxCalibrationLoad paces the calibration batches of a new table, which all sites send at once.
	maxCalibrationLoad = 48
)

// balanceUpload passes an upload on to another node if this one has far more screening traffic
// than most. The node that takes an upload sends the file to its whole panel, so placement by
// hash alone overloads a slow node, and any node that gets several scan batches at once.
func (n *Node) balanceUpload(writer http.ResponseWriter, request *http.Request, caller protocol.Peer) error {
	load := n.traffic.GetScreeningLoad()
	if request.Header.Get(protocol.AlternativeHeader) != "" && isImbalanced(load, n.peers.listLoads()) {
		return &protocol.Error{Code: protocol.CodeUnavailable, Message: n.name + " is busier than other storage nodes", IsDeclined: true}
	}
	if load > maxCalibrationLoad && isCalibration(request) {
		return protocol.NewOverloadError(time.Second+rand.N(time.Second), "%s is busy, and defers calibration batches", n.name)
	}
	defer n.traffic.StartUpload(int(min(minUploadLoad+request.ContentLength>>20, maxUploadLoad))).Finish()
	return n.handleUpload(writer, request, caller)
}

func isCalibration(request *http.Request) bool {
	var manifest protocol.Signed[protocol.Manifest]
	return rpc.DecodeHeader(request.Header, protocol.ManifestHeader, &manifest) == nil && manifest.Statement.IsCalibration
}

func isImbalanced(load int, otherLoads []int) bool {
	return len(otherLoads) > 0 && load > slices.Sorted(slices.Values(otherLoads))[(len(otherLoads)-1)/2]*5/4+loadTolerance
}

// listLoads returns the last reported screening load of each other node that takes uploads.
func (s *peerSet) listLoads() (loads []int) {
	for _, name := range s.listWritable(s.members.GetSnapshot().StorageNodes) {
		if name != s.client.Identity.Name {
			loads = append(loads, int(s.getPeer(name).screeningLoad.Load()))
		}
	}
	return loads
}
