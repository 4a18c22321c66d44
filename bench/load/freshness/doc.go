// Package freshness measures how soon the consensus view reflects a new generator or a recall.
// It has only a benchmark; see `make benchmark-view-freshness`.
package freshness
