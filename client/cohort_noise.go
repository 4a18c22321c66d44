package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/base/bufferpool"
	"cirrus.example/cirrus/internal/format/predicate"
)

// A reader knows no site's number of patients, and so no scale of the noise. But each site's noise is
// independent, so it shows as their disagreement. journal/cohorts.md has the measurements behind these limits.
const (
	// maxShareRatio limits the span of the view's share of a cohort and the middle half of the sites' shares.
	maxShareRatio = 1.5
	// Below minReliableShare, the noise of all sites inflates a cohort alike.
	minReliableShare = 0.001

	minComparedSiteCount = 3
	maxComparedSiteCount = 12
	candidateBatchCount  = 64
	comparisonTimeout    = 30 * time.Second
)

// describeCohortNoise returns View.CohortWarning. The sites' batches are optional, so a failure is a warning too.
func (v *View) describeCohortNoise(ctx context.Context, found *cohort) string {
	if found.share < minReliableShare {
		return judgeCohortShare(found.share, nil)
	}
	ctx, cancel := withOptionalTimeout(ctx, comparisonTimeout)
	defer cancel()
	siteShares, err := v.measureSiteShares(ctx, found.predicate)
	if err != nil {
		return fmt.Sprintf("whether this cohort is within the privacy noise is unknown: %v", err)
	}
	return judgeCohortShare(found.share, siteShares)
}

func judgeCohortShare(share float64, siteShares []float64) string {
	const advice = "so its size and its statistics may be far from the real ones; more rows do not help, a wider cohort does"
	if share < minReliableShare {
		return fmt.Sprintf(
			"this cohort is within the privacy noise: it is only %.2g%% of the rows, %s",
			100*share,
			advice,
		)
	}
	if len(siteShares) < minComparedSiteCount {
		return ""
	}
	slices.Sort(siteShares)
	low, high := siteShares[len(siteShares)/4], siteShares[len(siteShares)-1-len(siteShares)/4]
	if max(share, high) <= maxShareRatio*min(share, low) {
		return ""
	}
	return fmt.Sprintf(
		"this cohort is within the privacy noise, or differs between hospitals: it is %.2g%% of the view, "+
			"and %.2g%% to %.2g%% of typical sites' rows, %s",
		100*share,
		100*low,
		100*high,
		advice,
	)
}

// measureSiteShares returns the cohort's share of one batch of each of a few sites.
func (v *View) measureSiteShares(ctx context.Context, compiled *predicate.Predicate) ([]float64, error) {
	sources, err := v.sampleSourceEntries(ctx)
	if err != nil {
		return nil, err
	}
	isSelected := map[string]bool{}
	sources = slices.DeleteFunc(sources, func(entry *Entry) bool {
		// A site that lacks a column of the predicate would seem to have no such rows.
		if isSelected[entry.Site] || entry.Revision.GetNumber() < v.Revision ||
			len(isSelected) == maxComparedSiteCount {
			return true
		}
		isSelected[entry.Site] = true
		return false
	})
	shares := make([]float64, len(sources))
	group, ctx := errgroup.WithContext(ctx)
	for index, source := range sources {
		group.Go(func() error {
			rows, err := v.readStoredRows(ctx, source)
			if err != nil {
				return err
			}
			defer bufferpool.Put(rows.Bytes())
			shares[index] = float64(len(compiled.SelectRows(rows.Columns, rows.RowCount))) / float64(rows.RowCount)
			return nil
		})
	}
	return shares, group.Wait()
}

// sampleSourceEntries returns evenly spaced batches of the published view, or sources of the model.
func (v *View) sampleSourceEntries(ctx context.Context) ([]*Entry, error) {
	spacePositions := func(count int64) []int64 {
		positions := make([]int64, min(count, candidateBatchCount))
		for index := range positions {
			positions[index] = int64(index) * count / int64(len(positions))
		}
		return positions
	}
	var indexes []int64
	if v.Kind == ViewConsensus {
		for _, position := range spacePositions(int64(len(v.Model.SourceIndexes))) {
			indexes = append(indexes, v.Model.SourceIndexes[position])
		}
	} else {
		locations, err := v.LocateBatches(ctx, spacePositions(v.BatchCount))
		if err != nil {
			return nil, err
		}
		for _, location := range locations {
			indexes = append(indexes, location.Index)
		}
	}
	return v.Version.GetEntries(ctx, indexes)
}
