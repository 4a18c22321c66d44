package replication

import (
	"context"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slowListener's connections receive at most 1.6 Mbit/s, at which a chunk takes over 5 s.
type slowListener struct{ net.Listener }

type slowConnection struct{ net.Conn }

func (l slowListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return slowConnection{connection}, err
}

func (c slowConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), 8<<10)])
	time.Sleep(time.Duration(byteCount) * 5 * time.Microsecond)
	return byteCount, err
}

func TestEmptyReplicaCopiesAFullChunkOverASlowLink(t *testing.T) {
	t.Parallel()
	group := newTestGroup(t, 3, 0)
	member := group.waitForFollower()
	require.NoError(t, group.callLeader(func(ctx context.Context, leader *Replica) error {
		_, err := leader.Propose(ctx, make([]byte, chunkSize))
		return err
	}))
	member.stop()
	require.NoError(t, os.RemoveAll(member.getDataDirectory()))
	member.hasSlowLink = true
	group.startMember(member)
	group.waitForCommandCount(member, 1)
}
