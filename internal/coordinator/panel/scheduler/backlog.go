package scheduler

import (
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

const (
	// backlogLimit is shared: a site may have as many pending releases as the limit leaves unused. So
	// one site alone can take half, which lasts the busiest site 8 minutes at the alliance's peak.
	backlogLimit = 2048
	// reservedBacklog is what a site may have however busy the others are.
	reservedBacklog      = 8
	backlogRetryInterval = 500 * time.Millisecond
)

// CheckBacklog is the leader's only load control. It refuses a new release of a site that has
// siteCount of the totalCount pending releases, if that is more than its share.
func CheckBacklog(site string, siteCount, totalCount int) error {
	if siteCount >= max(reservedBacklog, backlogLimit-totalCount) {
		return protocol.NewOverloadError(backlogRetryInterval, "%s has %d releases waiting for validators",
			site, siteCount)
	}
	return nil
}
