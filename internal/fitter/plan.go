package fitter

import (
	"maps"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/batch"
	"cirrus.example/cirrus/internal/kv"
	"cirrus.example/cirrus/internal/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/catalog"
)

// A publisher is represented by its newest unrecalled batches, up to these limits.
const (
	sourceRowCount      = batch.DefaultRowCount
	maxSourceBatchCount = 8
	// maxExaminedCount bounds the search through the batches of a recalled site.
	maxExaminedCount = 1024
)

// modelPlan is what a table's next model would be fitted to. It is a function of the pool log
// and the directory.
type modelPlan struct {
	previous *protocol.Entry
	// sources holds the batches of each publisher, in the order of the publishers' names.
	sources [][]*protocol.Entry
	// hasEnoughPublishers means that a model can be fitted. Without it, the fields below are false.
	hasEnoughPublishers bool
	// isUrgent means that the previous model is missing or unsafe: it was fitted to a batch that is
	// now recalled, or for fewer colluders.
	isUrgent bool
	// isDue means that the model would change by more than sampling noise.
	isDue bool
	// changedPublishers lists the sites that have published their first batch, or were suspended or reinstated.
	changedPublishers []string
}

func planModel(store kv.Reader, directory *protocol.Directory, table string) (plan modelPlan, err error) {
	recalls, err := poollog.GetEntries(store, poollog.ListRecallIndexes(store))
	if err != nil {
		return plan, err
	}
	for _, member := range directory.Members {
		// The colluder count covers only active sites.
		if member.Role != protocol.RoleSite || member.IsSuspended {
			continue
		}
		batches, err := selectSources(store, table, member.Name, recalls)
		if err != nil {
			return plan, err
		}
		if len(batches) > 0 {
			plan.sources = append(plan.sources, batches)
		}
	}
	plan.hasEnoughPublishers = len(plan.sources) >= protocol.GetMinPublisherCount(directory.ColluderCount)
	if plan.previous, err = poollog.FindLastModel(store, table); err != nil || !plan.hasEnoughPublishers {
		return plan, err
	}
	previousSources, err := poollog.GetEntries(store, plan.previous.SourceIndexes)
	isRecalled := func(source *protocol.Entry) bool { return slices.ContainsFunc(recalls, source.IsRecalledBy) }
	plan.isUrgent = !plan.previous.HasModel() || plan.previous.ColluderCount < directory.ColluderCount || slices.ContainsFunc(previousSources, isRecalled)
	plan.changedPublishers = listChangedPublishers(previousSources, plan.sources)
	plan.isDue = plan.isUrgent || plan.previous.ColluderCount != directory.ColluderCount ||
		!maps.Equal(summarizeSources(previousSources), summarizeSources(slices.Concat(plan.sources...)))
	return plan, err
}

func selectSources(store kv.Reader, table, site string, recalls []*protocol.Entry) (sources []*protocol.Entry, err error) {
	rowCount, examinedCount := 0, 0
	for entryIndex := range catalog.ScanPublisher(store, table, site, math.MaxInt64) {
		entry, err := poollog.GetEntry(store, entryIndex)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(recalls, entry.IsRecalledBy) {
			sources = append(sources, entry)
			rowCount += entry.RowCount
		}
		if examinedCount++; rowCount >= sourceRowCount || len(sources) == maxSourceBatchCount || examinedCount == maxExaminedCount {
			break
		}
	}
	return sources, nil
}

func listChangedPublishers(previousSources []*protocol.Entry, sources [][]*protocol.Entry) (sites []string) {
	wasPublisher := map[string]bool{}
	for _, source := range previousSources {
		wasPublisher[source.Site] = true
	}
	for _, batches := range sources {
		if !wasPublisher[batches[0].Site] {
			sites = append(sites, batches[0].Site)
		}
		delete(wasPublisher, batches[0].Site)
	}
	return slices.AppendSeq(sites, maps.Keys(wasPublisher))
}

// summarizeSources returns the usable row count of each site's generators. More samples of the
// same generators hold no new information, so they leave the summary unchanged.
func summarizeSources(sources []*protocol.Entry) map[string]int {
	rowCounts := map[string]int{}
	for _, source := range sources {
		key := source.Site + "/" + source.GeneratorID.String()
		rowCounts[key] = min(sourceRowCount, rowCounts[key]+source.RowCount)
	}
	return rowCounts
}
