package agent

import (
	"slices"
	"time"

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

// listAnnouncedArtifacts omits the artifacts that must have no effect on any request yet.
func listAnnouncedArtifacts(site *state.Site) ([]state.ArtifactInfo, error) {
	artifacts, err := site.ListArtifacts()
	return slices.DeleteFunc(artifacts, func(artifact state.ArtifactInfo) bool {
		return checkAnnounced(site, artifact) != nil
	}), err
}
