package coordinator

import (
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/protocol"
)

// addReservation counts a registration toward its site's limit until it is pending or has failed.
func (d *driver) addReservation(manifest *protocol.Manifest) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	key := releaseKey{manifest.Site, manifest.ReleaseID}
	if d.verdictWaits[key] != nil {
		return nil
	}
	if d.reservations[key] == 0 {
		if err := d.backlog.AddReservation(key.site); err != nil {
			return err
		}
	}
	d.reservations[key]++
	return nil
}

func (d *driver) removeReservations(entries ledger.Block) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, entry := range entries {
		if entry.Registration == nil {
			continue
		}
		manifest := &entry.Registration.Manifest.Statement
		if key := (releaseKey{manifest.Site, manifest.ReleaseID}); d.reservations[key] > 1 {
			d.reservations[key]--
		} else {
			d.endReservation(key)
		}
	}
}

// endReservation is called with the mutex held.
func (d *driver) endReservation(key releaseKey) {
	if d.reservations[key] > 0 {
		delete(d.reservations, key)
		d.backlog.RemoveReservation(key.site)
	}
}
