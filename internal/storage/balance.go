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
	// loadTolerance keeps the random differences between lightly loaded nodes from moving uploads.
	loadTolerance = 6
	// queueTolerance is higher, because the next node may have to assemble a file that this one has cached.
	queueTolerance = 64
	// maxCalibrationLoad paces the calibration batches of a new table, which all sites send at once.
	maxCalibrationLoad = 48
)

// balanceUpload passes an upload on to another node if this one has far more screening traffic
// than most. The node that takes an upload sends the file to its whole panel, so placement by
// hash alone overloads a slow node, and any node that gets several scan batches at once.
func (n *Node) balanceUpload(writer http.ResponseWriter, request *http.Request, caller protocol.Peer) error {
	if err := n.declineIfBusier(request, loadTolerance, func(load protocol.StorageLoad) int { return load.ScreeningCount }); err != nil {
		return err
	}
	if n.traffic.GetLoad().ScreeningCount > maxCalibrationLoad && isCalibration(request) {
		return protocol.NewOverloadError(time.Second+rand.N(time.Second), "%s is busy, and defers calibration batches", n.name)
	}
	body := n.traffic.TrackUpload(request.Body, request.ContentLength)
	defer body.Finish()
	// net/http inspects the body of the original request.
	request = request.WithContext(request.Context())
	request.Body = body
	return n.handleUpload(writer, request, caller)
}

func isCalibration(request *http.Request) bool {
	var manifest protocol.Signed[protocol.Manifest]
	return rpc.DecodeHeader(request.Header, protocol.ManifestHeader, &manifest) == nil && manifest.Statement.IsCalibration
}

// balanceRead passes a read on if far more reads wait here than elsewhere. Every reader visits every
// node, so all of them would otherwise end up waiting at the slowest.
func (n *Node) balanceRead(request *http.Request) error {
	return n.declineIfBusier(request, queueTolerance, func(load protocol.StorageLoad) int { return load.WaitingCount })
}

func (n *Node) declineIfBusier(request *http.Request, tolerance int, selectLoad func(protocol.StorageLoad) int) error {
	ownLoad := selectLoad(n.traffic.GetLoad())
	if request.Header.Get(protocol.AlternativeHeader) == "" || ownLoad <= tolerance {
		return nil
	}
	var otherLoads []int
	for _, name := range n.peers.listWritable(n.members.GetSnapshot().StorageNodes) {
		if health := n.peers.getPeer(name).health.Load(); health != nil && name != n.name {
			otherLoads = append(otherLoads, selectLoad(health.Load))
		}
	}
	if !isImbalanced(ownLoad-tolerance, otherLoads) {
		return nil
	}
	return &protocol.Error{Code: protocol.CodeUnavailable, Message: n.name + " is busier than other storage nodes", IsDeclined: true}
}

func isImbalanced(load int, otherLoads []int) bool {
	return len(otherLoads) > 0 && load > slices.Sorted(slices.Values(otherLoads))[(len(otherLoads)-1)/2]*5/4
}
