package state

import "fmt"

// LockTraining waits until no other process holds the lock of table. Calling unlock twice is safe.
func (s *Site) LockTraining(table string) (unlock func(), _ error) {
	lock := s.NewLock(schemaDirectory, table+".lock")
	if err := lock.Lock(); err != nil {
		return nil, fmt.Errorf("lock table %q: %w", table, err)
	}
	return func() { _ = lock.Unlock() }, nil // The lock also ends with the process.
}
