package dashboard

import (
	"cmp"
	"net/url"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/protocol"
)

// siteColumn is a column by which the sites can be sorted. Larger keys come first.
type siteColumn struct {
	Name, Title string
	getKey      func(protocol.SiteStatus) float64
}

var siteColumns = []siteColumn{
	{"name", "Site", func(protocol.SiteStatus) float64 { return 0 }},
	{"state", "State", func(site protocol.SiteStatus) float64 {
		return float64(slices.Index(siteStates, getSiteState(site)))
	}},
	{"epsilon", "Epsilon used", func(site protocol.SiteStatus) float64 { return site.ComputeSpentEpsilon() }},
	{"accepted", "Accepted", func(site protocol.SiteStatus) float64 { return float64(site.AcceptedCount) }},
	{"rejected", "Rejected", func(site protocol.SiteStatus) float64 { return float64(site.RejectedCount) }},
	{"pending", "Pending", func(site protocol.SiteStatus) float64 { return float64(site.PendingCount) }},
	{"vouches", "Vouches", func(site protocol.SiteStatus) float64 { return float64(site.VouchedGeneratorCount) }},
	{"vetoes", "Vetoes", func(site protocol.SiteStatus) float64 { return float64(site.VetoedGeneratorCount) }},
}

// siteStates is in increasing order of urgency.
var siteStates = []string{"online", "slowed", "offline", "suspended"}

func getSiteState(site protocol.SiteStatus) string {
	switch {
	case site.IsSuspended:
		return "suspended"
	case !site.IsOnline:
		return "offline"
	case site.MinReleaseIntervalMs > 0:
		return "slowed"
	}
	return "online"
}

// siteList is the selection that the page's query string makes.
type siteList struct {
	Filter, Sort string
	Columns      []siteColumn
	Rows         []protocol.SiteStatus
}

// selectSites keeps the sites whose name or state, as the page shows it, contains the filter.
func selectSites(status *protocol.Status, query url.Values) siteList {
	sortIndex := slices.IndexFunc(siteColumns, func(c siteColumn) bool { return c.Name == query.Get("sort") })
	column := siteColumns[max(0, sortIndex)]
	list := siteList{Filter: query.Get("filter"), Sort: column.Name, Columns: siteColumns}
	filter := strings.ToLower(strings.TrimSpace(list.Filter))
	for _, site := range status.Sites {
		state := status.DescribeSiteState(site)
		if site.MinReleaseIntervalMs > 0 {
			state += " slowed"
		}
		if strings.Contains(strings.ToLower(site.Name), filter) || strings.Contains(state, filter) {
			list.Rows = append(list.Rows, site)
		}
	}
	slices.SortStableFunc(list.Rows, func(a, b protocol.SiteStatus) int {
		return cmp.Compare(column.getKey(b), column.getKey(a))
	})
	return list
}
