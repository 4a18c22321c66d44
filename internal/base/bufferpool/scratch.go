package bufferpool

import (
	"sync"
	"time"
)

// Scratch recycles the working memory of a computation. It holds as many values as were in use
// at once, and drops them all after idleTimeout without use. The zero value is ready.
type Scratch[Value any] struct {
	mutex      sync.Mutex
	freeValues []*Value
	idleTimer  *time.Timer
}

// Get returns the value that is most likely to be in the processor's cache, or a zero value.
func (s *Scratch[Value]) Get() (value *Value) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lastIndex := len(s.freeValues) - 1
	if lastIndex < 0 {
		return new(Value)
	}
	value = s.freeValues[lastIndex]
	s.freeValues = s.freeValues[:lastIndex]
	return value
}

// Put recycles value, to which no other reference may remain.
func (s *Scratch[Value]) Put(value *Value) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeValues = append(s.freeValues, value)
	if s.idleTimer == nil {
		s.idleTimer = time.AfterFunc(idleTimeout, s.dropValues)
	}
	s.idleTimer.Reset(idleTimeout)
}

func (s *Scratch[Value]) dropValues() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeValues = nil
}
