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
	mutex sync.Mutex
	// frames is keyed by the position that a frame follows.
	frames map[protocol.ArchivePosition]cachedFrame
}

type cachedFrame struct {
	encoded []byte
	expiry  time.Time
}

func (c *frameCache) findFrame(start protocol.ArchivePosition) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if frame := c.frames[start]; time.Now().Before(frame.expiry) {
		return frame.encoded
	}
	return nil
}

func (c *frameCache) addFrame(start protocol.ArchivePosition, encoded []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.frames == nil {
		c.frames = map[protocol.ArchivePosition]cachedFrame{}
	}
	now := time.Now()
	maps.DeleteFunc(
		c.frames,
		func(_ protocol.ArchivePosition, frame cachedFrame) bool { return now.After(frame.expiry) },
	)
	c.frames[start] = cachedFrame{encoded, now.Add(frameLifetime)}
}
