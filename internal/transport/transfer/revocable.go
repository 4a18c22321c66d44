package transfer

import (
	"bytes"
	"io"
	"sync"
)

// revocableContent lets the owner of a request body reuse it when the call returns, although
// net/http may read a body after that.
type revocableContent struct {
	mutex   sync.Mutex
	content []byte
}

func (r *revocableContent) ReadAt(output []byte, offset int64) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.content == nil {
		return 0, io.ErrClosedPipe
	}
	return bytes.NewReader(r.content).ReadAt(output, offset)
}

func (r *revocableContent) revokeAccess() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.content = nil
}
