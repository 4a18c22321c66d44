package ledgertest

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/budget"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// CheckInvariants checks the promises P3 to P7 on the committed state of any replica, and that
// the state agrees with every store that was checked before.
func (w *Workload) CheckInvariants(store kv.Reader) error {
	if ledger.GetRevision(store) == 0 {
		return nil
	}
	_, err := ledger.ReadHistory(store, w.tiles.LoadTile, func(history kv.Reader) (any, error) {
		return nil, w.checkHistory(history)
	})
	return err
}

func (w *Workload) checkHistory(store kv.Reader) error {
	releases := make([]protocol.Release, ledger.GetLastSequence(store))
	for index := range releases {
		releases[index] = ledger.GetRelease(store, uint64(index+1))
	}
	return errors.Join(
		w.checkBudgets(store, releases),
		w.checkOutcomes(releases),
		w.checkPool(store, releases),
		w.checkQuorums(store, releases),
	)
}

func (w *Workload) checkBudgets(store kv.Reader, releases []protocol.Release) error {
	payers := map[digest.Digest]string{}
	for index := range w.siteCount {
		site := GetSiteName(index)
		account, err := ledger.GetAccountPage(store, protocol.AccountPageRequest{Site: site})
		total := protocol.SumCharges(account.Charges...)
		if !ledger.HasClusterVersion(store, protocol.ClusterVersion5) {
			total = budget.Total{Budget: total.Budget}
		}
		for _, charge := range account.Charges {
			payers[charge.ArtifactID] = site
		}
		if err != nil || total != account.Spent || total.Exceeds(account.Cap) {
			return fmt.Errorf(
				"P3: the charges of %s sum to %s, with balance %+v and error %v",
				site,
				total,
				account.Balance,
				err,
			)
		}
	}
	for _, release := range releases {
		if payers[release.GeneratorID] != release.Site {
			return fmt.Errorf("P3: the generator of release %d is not charged", release.Sequence)
		}
	}
	return nil
}

func (w *Workload) checkOutcomes(releases []protocol.Release) error {
	isIDUsed := map[[2]string]bool{}
	isContentUsed := map[digest.Digest]bool{}
	for index, release := range releases {
		id := [2]string{release.Site, release.ReleaseID}
		if isIDUsed[id] || isContentUsed[release.ContentDigest] {
			return fmt.Errorf("P4: release %v is registered twice", id)
		}
		isIDUsed[id] = true
		isContentUsed[release.ContentDigest] = true
		if index == len(w.seenReleases) {
			w.seenReleases = append(w.seenReleases, release)
		}
		seen := &w.seenReleases[index]
		if seen.Manifest == release.Manifest && seen.State == protocol.StatePending {
			*seen = release
		}
		if seen.Manifest != release.Manifest || (release.State != protocol.StatePending && release != *seen) {
			return fmt.Errorf("P4: release %+v was earlier %+v", release, *seen)
		}
	}
	return nil
}

func (w *Workload) checkPool(store kv.Reader, releases []protocol.Release) error {
	unlisted := map[int64]protocol.Release{}
	for _, release := range releases {
		if release.State == protocol.StateAccepted {
			unlisted[release.Version-1] = release
		}
	}
	for index := range poollog.GetVersion(store) {
		entry, err := poollog.GetEntry(store, index)
		if err != nil {
			return err
		}
		text := fmt.Sprint(*entry)
		if index == int64(len(w.seenEntries)) {
			w.seenEntries = append(w.seenEntries, text)
		}
		if text != w.seenEntries[index] {
			return fmt.Errorf("P5: pool entry %s was earlier %s", text, w.seenEntries[index])
		}
		if entry.Kind != protocol.EntryBatch {
			continue
		}
		if unlisted[index].FileDigest != entry.FileDigest {
			return fmt.Errorf("P6: pool entry %d belongs to no accepted release", index)
		}
		delete(unlisted, index)
	}
	if len(unlisted) > 0 {
		return fmt.Errorf("P6: %d accepted releases are not in the pool", len(unlisted))
	}
	return nil
}

func (w *Workload) checkQuorums(store kv.Reader, releases []protocol.Release) error {
	const minScoreCount = 5
	validators := map[uint64][]string{}
	scoredContents := map[uint64][]digest.Digest{}
	isDecidedByPanel := map[uint64]bool{}
	for _, event := range ledger.ListEvents(store, 0, math.MaxInt) {
		if set := event.Scores; set != nil {
			isDecidedByPanel[set.Sequence] = event.Verdict != nil
			for _, score := range set.Scores {
				validators[set.Sequence] = append(validators[set.Sequence], score.Validator)
				if content, isDrawn := w.scoredContents[scoreKey{set.Sequence, score.Statistics[1]}]; isDrawn {
					scoredContents[set.Sequence] = append(scoredContents[set.Sequence], content)
				}
			}
		}
	}
	for _, release := range releases {
		if release.State != protocol.StateAccepted && !isDecidedByPanel[release.Sequence] {
			continue
		}
		names := slices.Compact(slices.Sorted(slices.Values(validators[release.Sequence])))
		if len(names) < minScoreCount || slices.Contains(names, release.Site) {
			return fmt.Errorf("P7: release %d of %s was decided by %v", release.Sequence, release.Site, names)
		}
		// An epoch change can reuse a sequence, and only its signature binds a score to the content.
		isOtherContent := func(content digest.Digest) bool { return content != release.ContentDigest }
		if slices.ContainsFunc(scoredContents[release.Sequence], isOtherContent) {
			if w.initial.IsSigned {
				return fmt.Errorf("P7: release %d counts a score of other content", release.Sequence)
			}
			continue
		}
		if !release.IsCalibration && isPoisoned(release.ReleaseID) != (release.State == protocol.StateRejected) {
			return fmt.Errorf("P7: colluders made release %s of %s %s", release.ReleaseID, release.Site, release.State)
		}
	}
	return nil
}
