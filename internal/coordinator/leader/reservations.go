package leader

import (
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/protocol"
)

// AddReservation counts a registration toward its site's limit until it is pending or has failed.
func (s *State) AddReservation(manifest *protocol.Manifest) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := releaseKey{manifest.Site, manifest.ReleaseID}
	if s.verdictWaits[key] != nil {
		return nil
	}
	if s.reservations[key] == 0 {
		if err := s.backlog.AddReservation(key.site); err != nil {
			return err
		}
	}
	s.reservations[key]++
	return nil
}

// RemoveReservations follows the commit of entries, or its failure.
func (s *State) RemoveReservations(entries ledger.Block) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range entries {
		if entry.Registration == nil {
			continue
		}
		manifest := &entry.Registration.Manifest.Statement
		if key := (releaseKey{manifest.Site, manifest.ReleaseID}); s.reservations[key] > 1 {
			s.reservations[key]--
		} else {
			s.endReservation(key)
		}
	}
}

// endReservation is called with the mutex held.
func (s *State) endReservation(key releaseKey) {
	if s.reservations[key] > 0 {
		delete(s.reservations, key)
		s.backlog.RemoveReservation(key.site)
	}
}
