package agent

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/base/filestamp"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/site/state"
)

// checkAnnounced returns an error while the site's announce_at keeps artifact from its first use.
func checkAnnounced(site *state.Site, artifact state.ArtifactInfo) error {
	// An unreadable header or settings file prevents the first use by itself.
	announcement, _ := site.GetAnnouncementTime(artifact.ID)
	if !time.Now().Before(announcement) || hasReceipt(site, artifact) {
		return nil
	}
	return protocol.NewError(protocol.CodeNotFound, "%s %.12s is not used before %s, because of "+
		"'cirrus site configure --announce-at'", artifact.Kind, artifact.ID, announcement.Format(time.DateTime))
}

// selectAnnounced omits the artifacts that must have no effect on any request yet. delay describes the last of those.
func selectAnnounced(site *state.Site, artifacts []state.ArtifactInfo) (announced []state.ArtifactInfo, delay error) {
	for _, artifact := range artifacts {
		if err := checkAnnounced(site, artifact); err != nil {
			delay = err
		} else {
			announced = append(announced, artifact)
		}
	}
	return announced, delay
}

// getReplacementDelay is positive while a request must not use an artifact that was stored during the use of
// another. Its charge would show the exchange when its fit ended. newActivation applies the same delay.
func (c *modelCache[Model]) getReplacementDelay(table string, id digest.Digest) time.Duration {
	activationTime, isActive := c.firstActivationTimes.Load(table)
	if !isActive {
		return 0
	}
	for _, stored := range c.active.Range {
		if stored.(state.ArtifactInfo).ID == id {
			return 0
		}
	}
	// An unreadable header prevents the first use by itself.
	storeTime, _ := c.charges.site.GetStoreTime(id)
	delay := time.Until(state.GetReplacementTime(storeTime))
	// A store time far in the future is that of a copy, or of a wrong clock.
	if storeTime.Before(activationTime.(time.Time)) || delay > 2*state.ReplacementInterval {
		return 0
	}
	return delay
}

// artifactLister reads the headers again only if they may have changed, or an announcement is due later.
type artifactLister struct {
	site  *state.Site
	stamp filestamp.Stamp
	// artifacts is reusable if it holds every artifact, and each is readable.
	artifacts  []state.ArtifactInfo
	isReusable bool
}

func (l *artifactLister) listAnnouncedArtifacts() ([]state.ArtifactInfo, error) {
	if !l.stamp.Update(l.site.GetArtifactDirectory()) && l.isReusable {
		return l.artifacts, nil
	}
	all, err := l.site.ListArtifacts()
	l.artifacts, _ = selectAnnounced(l.site, all)
	l.isReusable = err == nil && len(l.artifacts) == len(all) &&
		!slices.ContainsFunc(all, func(artifact state.ArtifactInfo) bool { return artifact.HeaderError != nil })
	return l.artifacts, err
}
