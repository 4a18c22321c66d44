package state

import (
	"fmt"
	"os"
	"time"

	"cirrus.example/cirrus/internal/format/digest"
)

const (
	announceLayout = "15:04"
	// ReplacementInterval exceeds the duration of most fits.
	ReplacementInterval = time.Minute
)

// GetReplacementTime returns the time from which an artifact that was stored at storeTime replaces one in use.
func GetReplacementTime(storeTime time.Time) time.Time {
	return storeTime.Truncate(ReplacementInterval).Add(ReplacementInterval)
}

// GetStoreTime returns the time at which the fit of an artifact ended.
func (s *Site) GetStoreTime(id digest.Digest) (time.Time, error) {
	info, err := os.Stat(s.getPath(artifactDirectory, id.String()+headerSuffix))
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}

// SetAnnounceAt sets the local time of day, as HH:MM, until which a new artifact stays unused. "" removes it.
func (s *Site) SetAnnounceAt(timeOfDay string) error {
	if _, err := time.Parse(announceLayout, timeOfDay); err != nil && timeOfDay != "" {
		return fmt.Errorf("the time of day is %q; expected HH:MM, such as 06:00", timeOfDay)
	}
	return s.updateSettings(func(configured *settings) error {
		configured.AnnounceAt = timeOfDay
		return nil
	})
}

// GetAnnounceAt returns the argument of SetAnnounceAt.
func (s *Site) GetAnnounceAt() (string, error) {
	configured, err := s.readSettings()
	return configured.AnnounceAt, err
}

// GetAnnouncementTime returns the first time of SetAnnounceAt after the artifact was stored, or the zero time.
// Announcing it earlier would show how long its fit took, which depends on the true row count.
func (s *Site) GetAnnouncementTime(id digest.Digest) (time.Time, error) {
	timeOfDay, err := s.GetAnnounceAt()
	if err != nil || timeOfDay == "" {
		return time.Time{}, err
	}
	clock, err := time.Parse(announceLayout, timeOfDay)
	if err != nil {
		return time.Time{}, err
	}
	storeTime, err := s.GetStoreTime(id)
	if err != nil {
		return time.Time{}, err
	}
	return findNextOccurrence(clock, storeTime), nil
}

// findNextOccurrence returns the first time of day of clock after start, in the zone of start.
func findNextOccurrence(clock, start time.Time) time.Time {
	for year, month, day := start.Date(); ; day++ {
		next := time.Date(year, month, day, clock.Hour(), clock.Minute(), 0, 0, start.Location())
		// For a time that daylight saving skips, Date may return one before the gap.
		zoneStart, zoneEnd := next.ZoneBounds()
		if next.Format(announceLayout) != clock.Format(announceLayout) &&
			zoneEnd.Sub(next).Abs() < next.Sub(zoneStart) {
			next = zoneEnd
		}
		if next.After(start) {
			return next
		}
	}
}
