package replication

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSoleFounderDiscardsTheForkOfAnOldDisk(t *testing.T) {
	for name, areOthersRestarted := range map[string]bool{"beside a leader": false, "after a power loss": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			group := newTestGroup(t, 1, 0)
			founder := group.members[0]
			group.commitCommands(0, 2)
			founder.stop()
			oldDisk := t.TempDir()
			require.NoError(t, os.CopyFS(oldDisk, os.DirFS(founder.getDataDirectory())))
			group.startMember(founder)
			for range 2 {
				member := group.startNewMember()
				require.NoError(t, group.callLeader(func(ctx context.Context, leader *Replica) error {
					return leader.AddMember(ctx, member.self, "")
				}))
			}
			waitUntil(t, "all three vote", func() bool { return len(group.waitForLeader().readStatus().Learners) == 0 })
			group.commitCommands(2, 5)
			others := group.members[1:]
			for _, member := range others {
				group.waitForCommandCount(member, 5)
			}

			founder.stop()
			if areOthersRestarted {
				for _, member := range others {
					member.stop()
				}
			} else {
				group.commitCommands(5, 6)
			}
			require.NoError(t, os.RemoveAll(founder.getDataDirectory()))
			require.NoError(t, os.CopyFS(founder.getDataDirectory(), os.DirFS(oldDisk)))
			group.startMember(founder)
			if areOthersRestarted {
				// Each start raises the term, so that the fork becomes the most up-to-date log.
				for range 4 {
					waitUntil(t, "the founder leads alone", func() bool { return founder.readStatus().IsLeader })
					founder.stop()
					group.startMember(founder)
				}
				founder.runError.Store(nil)
				for _, member := range others {
					group.startMember(member)
				}
			}
			waitUntil(t, "the founder stops", func() bool {
				err := founder.runError.Load()
				return err != nil && *err != nil
			})
			require.ErrorIs(t, *founder.runError.Load(), ErrOutdated)
			founder.stop()
			group.startMember(founder)
			group.commitCommands(5, 8)
			group.waitForCommandCount(founder, 8)
		})
	}
}
