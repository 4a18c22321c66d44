package fitter

import (
	"math"
	"slices"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
)

// firstVoteRowCount rows take an eighth of the time of a complete vote on a table.
const firstVoteRowCount = batch.DefaultRowCount

// plan compares a table's last model with the one that its batches allow. It is immutable, and a
// function of the pool log and the directory.
type plan struct {
	table      *protocol.Table
	directory  *protocol.Directory
	membership protocol.TableMembership
	// changeVersion and removalIndex are those of the tableHistory.
	changeVersion, removalIndex int64
	// previous is the last model or withdrawal, or has the Index -1.
	previous *protocol.Entry
	// publishers holds the active members that have an unrecalled batch, in the order of their names.
	publishers []publisherPlan
	// recalledSites is that of modelSources.
	recalledSites map[string]bool
	// isUnsafe means that previous is neither a model that may be served, nor a refusal that still holds.
	isUnsafe bool
	// isUpgrading means that some nodes may be unable to load a model of this release.
	isUpgrading bool
	// publisherChangeIndex is the first batch of any site that the last model wrongly has or lacks,
	// or math.MaxInt64.
	publisherChangeIndex int64
}

// publisherPlan holds one site's generators, each with the batches that would represent it.
type publisherPlan struct {
	site string
	// current is what the last model used, without recalled batches. The fit has it in its cache.
	current []generatorHistory
	// target is current with the new generators. They enter with few rows, so that their votes are quick.
	target []generatorHistory
	// complete is target with the rows that are worth another vote.
	complete []generatorHistory
	change   change
	// batchCount is that of the site's history, which only a recall reduces.
	batchCount int
}

// change is the difference between current and complete.
type change int

const (
	changeNone change = iota
	// changeRows means that a generator has published enough rows for a more precise vote.
	changeRows
	changeGenerators
)

// modelSources describes the batches of a table's last fitted model.
type modelSources struct {
	indexes map[int64]bool
	// firstIndexes maps each site to its first source.
	firstIndexes map[string]int64
	// recalledSites is the set of the sites with a recalled source.
	recalledSites map[string]bool
}

func newModelSources(sources, recalls []*protocol.Entry) modelSources {
	s := modelSources{indexes: map[int64]bool{}, firstIndexes: map[string]int64{}, recalledSites: map[string]bool{}}
	for _, source := range slices.Backward(sources) {
		s.indexes[source.Index] = true
		s.firstIndexes[source.Site] = source.Index
		if slices.ContainsFunc(recalls, source.IsRecalledBy) {
			s.recalledSites[source.Site] = true
		}
	}
	return s
}

// newPlan reuses the unchanged publishers of earlier, which may be nil.
func newPlan(
	directory *protocol.Directory,
	registered *protocol.Table,
	defense kind.Defense,
	h *tableHistory,
	sources modelSources,
	earlier *plan,
) *plan {
	p := &plan{
		table: registered, directory: directory, changeVersion: h.ChangeVersion, removalIndex: h.RemovalIndex,
		previous: h.LastModel, publisherChangeIndex: math.MaxInt64, membership: directory.GetMembership(registered),
	}
	if p.previous == nil {
		p.previous = &protocol.Entry{Index: -1}
	}
	isFitted := p.previous.HasModel() || p.previous.IsRefusal()
	p.recalledSites = sources.recalledSites
	p.isUnsafe = !isFitted || len(p.recalledSites) > 0 || p.previous.ColluderCount < p.membership.ColluderCount
	p.isUpgrading = !directory.HasClusterVersion(defense.GetFitClusterVersion())
	var reusable []publisherPlan
	if earlier != nil && earlier.previous.Index == p.previous.Index && earlier.removalIndex == p.removalIndex {
		reusable = earlier.publishers
	}
	p.publishers = make([]publisherPlan, 0, len(h.Sites))
	for _, member := range directory.Members {
		generators := h.Sites[member.Name]
		// The colluder count covers only active members.
		isPublisher := len(generators) > 0 && !member.IsSuspended && p.membership.HasMember(member.Name)
		firstSourceIndex, isCovered := sources.firstIndexes[member.Name]
		if index := len(p.publishers); isPublisher && index < len(reusable) && reusable[index].site == member.Name &&
			reusable[index].batchCount == countBatches(generators) {
			p.publishers = append(p.publishers, reusable[index])
		} else if isPublisher {
			p.publishers = append(p.publishers, planPublisher(member.Name, defense, generators, sources.indexes))
		}
		if isPublisher && !isCovered {
			p.publisherChangeIndex = min(p.publisherChangeIndex, generators[0].Batches[0].Index)
		} else if isCovered && !isPublisher {
			p.publisherChangeIndex = min(p.publisherChangeIndex, firstSourceIndex)
		}
	}
	return p
}

func countBatches(generators []*generatorHistory) (count int) {
	for _, generator := range generators {
		count += len(generator.Batches)
	}
	return count
}

func planPublisher(
	site string,
	defense kind.Defense,
	generators []*generatorHistory,
	sourceIndexes map[int64]bool,
) publisherPlan {
	p := publisherPlan{site: site, change: changeNone, batchCount: countBatches(generators)}
	selectedIndexes := selectGenerators(generators)
	for index, generator := range generators {
		voted := *generator
		voted.Batches = slices.DeleteFunc(
			slices.Clone(generator.Batches),
			func(b batchRecord) bool { return !sourceIndexes[b.Index] },
		)
		hasVote := len(voted.Batches) > 0
		isSelected := slices.Contains(selectedIndexes, index)
		if hasVote {
			p.current = append(p.current, voted)
		}
		if hasVote != isSelected {
			p.change = changeGenerators
		}
		if !isSelected {
			continue
		}
		// Later samples of the same generator add nothing, so they cause no refit.
		available := *generator
		available.Batches = selectFirstRows(generator.Batches, defense.GetVoteRowCount())
		if !hasVote {
			voted.Batches = selectFirstRows(available.Batches, firstVoteRowCount)
		}
		if !defense.NeedsNewVote(countRows(voted.Batches), countRows(available.Batches)) {
			if hasVote {
				available = voted
			}
			p.target, p.complete = append(p.target, available), append(p.complete, available)
			continue
		}
		p.target, p.complete = append(p.target, voted), append(p.complete, available)
		p.change = max(p.change, changeRows)
	}
	return p
}

// selectGenerators returns the indexes of a site's generators that vote. All have the site's highest revision, so that
// the site holds a column or lacks it, and no generator's lack of one looks like drift.
func selectGenerators(generators []*generatorHistory) []int {
	highest := protocol.FirstRevision
	for _, generator := range generators {
		highest = max(highest, generator.Revision)
	}
	var candidates []int
	var costs []budget.Budget
	for index, generator := range generators {
		if generator.Revision == highest {
			candidates, costs = append(candidates, index), append(costs, generator.Cost)
		}
	}
	selected := aggregate.SelectGenerators(costs)
	for position, candidate := range selected {
		selected[position] = candidates[candidate]
	}
	return selected
}

// selectFirstRows returns the first batches that hold missingRowCount rows.
func selectFirstRows(batches []batchRecord, missingRowCount int) []batchRecord {
	for index, b := range batches {
		missingRowCount -= b.RowCount
		if missingRowCount <= 0 {
			return batches[:index+1]
		}
	}
	return batches
}

func (p *plan) hasEnoughPublishers() bool {
	return len(p.publishers) >= protocol.GetMinPublisherCount(p.membership.ColluderCount)
}

// hasChange reports whether any publisher's change is expected.
func (p *plan) hasChange(expected change) bool {
	return slices.ContainsFunc(p.publishers, func(publisher publisherPlan) bool { return publisher.change == expected })
}

// isCoveredBy reports whether a model of earlier, which p does not invalidate, has enough of the publishers.
func (p *plan) isCoveredBy(earlier *plan) bool {
	return 100*len(earlier.publishers) >= protocol.MinCoveragePercent*len(p.publishers)
}

// hasOutdatedBounds reports whether a refit would give the card the bounds that it now omits.
func (p *plan) hasOutdatedBounds() bool {
	return slices.ContainsFunc(p.previous.ShiftBounds, protocol.ShiftBound.IsOutdated)
}

// isAwaited reports whether a reader of version waits for the next model. A site cannot cause
// that repeatedly, so a new generator of a known publisher does not count.
func (p *plan) isAwaited(version int64) bool {
	return p.hasEnoughPublishers() && (p.isUnsafe || p.publisherChangeIndex < version)
}

// invalidates reports whether the ledger may refuse a model of the earlier plan.
func (p *plan) invalidates(earlier *plan) bool {
	if p.previous.Index != earlier.previous.Index || p.removalIndex != earlier.removalIndex ||
		p.membership.ColluderCount != earlier.membership.ColluderCount {
		return true
	}
	if slices.EqualFunc(p.publishers, earlier.publishers, func(a, b publisherPlan) bool { return a.site == b.site }) {
		return false
	}
	isPublisher := map[string]bool{}
	for _, publisher := range p.publishers {
		isPublisher[publisher.site] = true
	}
	return slices.ContainsFunc(
		earlier.publishers,
		func(publisher publisherPlan) bool { return !isPublisher[publisher.site] },
	)
}
