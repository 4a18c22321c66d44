package health

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/ledger/ledgertest"
	"cirrus.example/cirrus/internal/protocol"
)

func TestToleranceCoversTheFilesThatGrowthHasNotReached(t *testing.T) {
	l := ledgertest.NewLedger(7, false)
	addNodes := func(first, last int) {
		for number := first; number <= last; number++ {
			node := protocol.Node{Name: fmt.Sprint("storage-", number), Address: fmt.Sprint("storage.invalid:", number)}
			ledgertest.MustExecute(l, ledgertest.Operator, ledger.ChangeStorageNodes{Add: []protocol.Node{node}})
		}
	}
	addNodes(2, 5)
	l.CalibrateTable()
	addNodes(6, 9)

	o := newObservation()
	o.membership = newMembership(ledger.GetDirectory(l))
	o.nodes = o.membership.listNodes(nil)
	storageNodes := o.nodes[len(o.membership.Coordinators):]
	for index, node := range storageNodes {
		health := protocol.StorageHealth{Name: node.Name, IsWritable: true}
		storageNodes[index].Storage = &protocol.StorageStatus{StorageHealth: health}
	}
	require.Equal(t, 3, o.assess().Tolerance.StorageNodeCount, "each file needs 2 of the first 5 nodes")
	for index := range 4 {
		storageNodes[index].Storage = nil
	}
	require.False(t, o.assess().Reading.IsWorking)
}
