package replication

import (
	"maps"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

// frameLifetime bounds the lag of a node that follows cached frames, which end before the applied state.
const frameLifetime = 100 * time.Millisecond

// frameCache lets the storage nodes, which all copy the same entries, share one encoding of them.
// A hit is equivalent to a response that the network delayed. The zero value is ready for use.
type frameCache struct {
	mutex  sync.Mutex
	frames map[frameKey]cachedFrame
}

// frameKey holds the position that a frame follows, in the log of term.
type frameKey struct {
	term  uint64
	start protocol.ArchivePosition
}

// encodedFrame is immutable.
type encodedFrame struct {
	encoded []byte
	end     protocol.ArchivePosition
}

type cachedFrame struct {
	*encodedFrame
	expiry time.Time
}

func (c *frameCache) findFrame(key frameKey) *encodedFrame {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if frame := c.frames[key]; time.Now().Before(frame.expiry) {
		return frame.encodedFrame
	}
	return nil
}

func (c *frameCache) addFrame(key frameKey, added *encodedFrame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.frames == nil {
		c.frames = map[frameKey]cachedFrame{}
	}
	now := time.Now()
	maps.DeleteFunc(
		c.frames,
		func(_ frameKey, frame cachedFrame) bool { return now.After(frame.expiry) },
	)
	c.frames[key] = cachedFrame{added, now.Add(frameLifetime)}
}
