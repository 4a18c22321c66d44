package repair

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/protocol"
)

func TestNodeKeepsItsSlotAcrossInterruptedMigrations(t *testing.T) {
	parseNodes := func(names string) (nodes []protocol.Node) {
		for name := range strings.SplitSeq(names, "") {
			nodes = append(nodes, protocol.Node{Name: name})
		}
		return nodes
	}
	for _, test := range []struct {
		name, slots string
		// memberships ends with the target.
		memberships []string
		expected    []string
	}{
		{"replacement in one epoch", "bca", []string{"abc", "abd"}, []string{"b", "d", "a"}},
		{"addition, then removal", "bca", []string{"abc", "abcd", "abd"}, []string{"b", "", "a", "d"}},
		{"file of the interrupted epoch", "dabc", []string{"abc", "abcd", "abd"}, []string{"d", "a", "b", ""}},
		{"added node removed again", "bca", []string{"abc", "abcd", "abc", "abce"}, []string{"b", "c", "a", "e"}},
		{"canceled replacement", "bca", []string{"abc", "abcd", "abd", "ab"}, []string{"b", "", "a"}},
		{"unknown membership", "xyz", []string{"abc", "abd"}, nil},
	} {
		last := len(test.memberships) - 1
		directory := &protocol.Directory{
			StorageNodes: parseNodes(test.memberships[0]), NextStorageNodes: parseNodes(test.memberships[last]),
		}
		for index := 0; last > 1 && index < last; index++ {
			directory.EarlierStorageSets = append(directory.EarlierStorageSets, parseNodes(test.memberships[index]))
		}
		layout := &protocol.Layout{Nodes: strings.Split(test.slots, "")}
		require.Equal(t, test.expected, planSlots(layout, directory), test.name)
	}
}
