package core

import (
	"slices"

	"cirrus.example/cirrus/internal/protocol"
)

// DeclareLost lets recovery finish without the named voters, whose disks the operator knows to be
// destroyed. They count as empty disks, and the next leader removes them. See recovery.go.
func (n *Node) DeclareLost(names []string, operator string) error {
	if err := n.CheckDeclaration(names); err != nil {
		return err
	}
	names = n.filterUndeclared(names)
	if n.recordLost(names, slices.Repeat([]string{operator}, len(names))) {
		n.startPollRound(nil)
	}
	return nil
}

func (n *Node) filterUndeclared(names []string) []string {
	// A removal is no reason to skip a voter that is still missing: this node has yet to apply it.
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return n.isLost(name) || (n.isRemoved(name) && !slices.Contains(n.missingVoters, name))
	})
}

// CheckDeclaration returns what DeclareLost would, and changes nothing.
func (n *Node) CheckDeclaration(names []string) error {
	names = n.filterUndeclared(names)
	if len(names) == 0 {
		return nil
	}
	if n.poll == nil {
		return protocol.NewError(protocol.CodeNotReady, "%s waits for no coordinator; to remove one, "+
			"run 'cirrus alliance remove-node'", n.config.Self.Name)
	}
	if n.missingVoters == nil && n.poll.elapsedTicks < missingVoterTicks {
		return protocol.NewError(protocol.CodeNotLeader, "%s has only just started", n.config.Self.Name)
	}
	for _, name := range names {
		if !slices.Contains(n.missingVoters, name) || n.poll.replies[name] != nil {
			return protocol.NewError(protocol.CodeConflict,
				"%.80q is not among the coordinators that do not answer %s, which are %v",
				name, n.config.Self.Name, n.missingVoters)
		}
	}
	summary := n.poll.summarizeReplies(n.removed, slices.Concat(n.lost, names))
	if summary.isMajorityLost {
		return protocol.NewError(protocol.CodeConflict, "without %v, no majority of the coordinators has its data; "+
			"run 'cirrus alliance restore --force-quorum'", names)
	}
	for _, name := range n.missingVoters {
		if !slices.Contains(names, name) && !n.isLost(name) {
			return protocol.NewError(protocol.CodeConflict,
				"%s does not answer either; start it, or declare it lost too", name)
		}
	}
	return nil
}

// recordLost reports whether any of names is new. operators is parallel to names, unless the sender has no LostBy.
func (n *Node) recordLost(names, operators []string) (hasChanged bool) {
	if len(operators) != len(names) {
		operators = make([]string, len(names))
	}
	for index, name := range names {
		if !n.isLost(name) && name != n.config.Self.Name {
			n.config.Logger.Warn("a coordinator was declared lost", "name", name)
			n.lost = append(n.lost, name)
			n.lostBy = append(n.lostBy, operators[index])
			hasChanged = true
		}
	}
	return hasChanged
}

func (n *Node) isLost(name string) bool { return slices.Contains(n.lost, name) }

// removeLostMember makes a declaration durable. A refusal is retried at the next tick.
func (n *Node) removeLostMember() {
	index := slices.IndexFunc(n.lost, n.log.membership.hasMember)
	if index >= 0 && n.isServing() && !n.leadership.isChangingMembers {
		n.RemoveMember(n.lost[index], n.lostBy[index], func(error) {})
	}
}
