package state

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"
)

func TestAnnouncementFollowsTheFitAcrossDaylightSaving(t *testing.T) {
	for _, test := range []struct{ zone, clock, stored, expected string }{
		{"UTC", "06:00", "2024-03-09 05:00", "2024-03-09 06:00"},
		{"UTC", "06:00", "2024-03-09 06:00", "2024-03-10 06:00"},
		{"America/Havana", "00:00", "2024-03-09 23:30", "2024-03-10 01:00"},
		{"America/New_York", "02:30", "2024-03-10 01:45", "2024-03-10 03:00"},
		{"Europe/Berlin", "02:30", "2024-03-31 01:45", "2024-03-31 03:30"},
	} {
		const layout = "2006-01-02 15:04"
		zone, err := time.LoadLocation(test.zone)
		require.NoError(t, err)
		clock, err := time.Parse(announceLayout, test.clock)
		require.NoError(t, err)
		stored, err := time.ParseInLocation(layout, test.stored, zone)
		require.NoError(t, err)
		require.Equal(t, test.expected, findNextOccurrence(clock, stored).Format(layout), test.zone)
	}
}
