package quantity

import (
	"regexp"
	"strconv"
	"strings"
)

const secondsPerDay = 24 * 60 * 60

var (
	// clockPattern matches the durations of pandas, Python and PostgreSQL, whose days and clock each have a sign, and
	// those of Oracle and .NET, which have one sign.
	clockPattern = regexp.MustCompile(
		`^(?:([+-]?\d+) days?,? )?([+-]?)(?:(\d+)[ .])?(\d+):([0-5]\d)(?::([0-5]\d(?:[.,]\d+)?))?$`)
	// isoDurationPattern omits years and months, whose length varies.
	isoDurationPattern = regexp.MustCompile(
		`^([+-]?)P(?:(-?[\d.]+)W)?(?:(-?[\d.]+)D)?(?:T(?:(-?[\d.]+)H)?(?:(-?[\d.]+)M)?(?:(-?[\d.]+)S)?)?$`)
)

// ParseDuration returns the seconds of text such as "1 days 02:30:00", "26:30:00" or "P1DT2H30M". It reads 26:30 as
// hours and minutes, unless mayBeMinutes leaves that in doubt.
func ParseDuration(text string, mayBeMinutes bool) (seconds float64, isRead bool) {
	sumParts := func(sign string, parts []string, factors ...float64) (sum float64) {
		for index, part := range parts {
			number, err := strconv.ParseFloat(strings.Replace(part, ",", ".", 1), 64)
			sum, isRead = sum+number*factors[index], isRead && (err == nil || part == "")
		}
		if sign == "-" {
			return -sum
		}
		return sum
	}
	if parts := clockPattern.FindStringSubmatch(text); parts != nil {
		isRead = !mayBeMinutes || parts[1]+parts[3]+parts[6] != ""
		seconds = sumParts("", parts[1:2], secondsPerDay) + sumParts(parts[2], parts[3:], secondsPerDay, 3600, 60, 1)
	} else if parts := isoDurationPattern.FindStringSubmatch(text); parts != nil {
		isRead = strings.Join(parts[2:], "") != ""
		seconds = sumParts(parts[1], parts[2:], 7*secondsPerDay, secondsPerDay, 3600, 60, 1)
	}
	return seconds, isRead
}

// IsTimeUnit reports whether name is a unit of time.
func IsTimeUnit(name string) bool { return simpleUnits[NormalizeUnit(name)].dimension == "s" }
