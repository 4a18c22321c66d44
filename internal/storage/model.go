package storage

import (
	"context"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/filecache"
)

// A majority of the nodes holds a table's votes, up to maxVoteHolderCount. Their loss costs only time.
const maxVoteHolderCount = 5

// fitterNode implements fitter.Node.
type fitterNode struct{ node *Node }

// ReadFile does not queue behind readers, who may be waiting for the model. A fit reads each file
// once, and a few at a time on each of its processors.
func (f fitterNode) ReadFile(ctx context.Context, fileDigest digest.Digest, consume func([]byte) error) error {
	file, err := f.node.store.LoadFile(ctx, fileDigest)
	if err != nil {
		return err
	}
	defer file.Release()
	return consume(file.Content)
}

func (f fitterNode) StoreFile(
	ctx context.Context, content []byte, register func(context.Context, protocol.Layout) error,
) error {
	return f.node.StoreFile(ctx, filecache.NewFile(content), register)
}

func (f fitterNode) CanStore() bool {
	return f.node.store.PlanWrite().AllowsWrite()
}

func (f fitterNode) IsCongested() bool { return f.node.admission.IsCongested() }

func (f fitterNode) selectNode(table, excludedName string) string {
	return f.node.findNodeForTable(table, excludedName, f.node.store.PlanWrite().GetMinWriteCount())
}

func (f fitterNode) IsResponsible(table string) bool { return f.selectNode(table, "") == f.node.name }

func (f fitterNode) IsNextResponsible(table string) bool {
	return f.selectNode(table, f.selectNode(table, "")) == f.node.name
}

// IsVoteHolder ignores health, so that a failure starts no copying.
func (f fitterNode) IsVoteHolder(table string) bool {
	names := orderForTable(f.node.members.GetSnapshot().Directory, table)
	return slices.Contains(names[:min(len(names), 1+len(names)/2, maxVoteHolderCount)], f.node.name)
}

func (f fitterNode) FindResponsibleNode(table string) string { return f.selectNode(table, "") }

func (f fitterNode) IsCapablePeer(name string) bool {
	health := f.node.findHealth(name)
	return name != f.node.name && health != nil && !health.IsLagging
}

func (f fitterNode) FindFitFailure(table string) string {
	name := f.selectNode(table, "")
	if name == "" {
		return ""
	}
	health := f.node.findHealth(name)
	if health == nil || health.FitFailures[table] == "" {
		return ""
	}
	return fmt.Sprintf("its fit fails at %s: %s", name, health.FitFailures[table])
}
