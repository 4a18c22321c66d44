package protocol

import (
	"fmt"
	"strings"
)

// The conditions under which a consensus view is served. The ledger enforces them, so a change
// needs a new cluster version. journal/view-conditions.md has the harm at these limits.
const (
	// publishersPerColluder limits the colluders to a fifth of a model's votes.
	publishersPerColluder = 5
	// MinCoveragePercent is the least share of a table's active publishers that its model covers.
	MinCoveragePercent = 90
)

// GetMinPublisherCount returns the fewest publishers of a model that tolerates colluderCount.
func GetMinPublisherCount(colluderCount int) int {
	return publishersPerColluder * max(colluderCount, 1)
}

// IsWithdrawal reports whether e ends the consensus view of its table until the next model. It has
// the kind EntryModel, so that every copy of the log finds it in place of the withdrawn model.
func (e *Entry) IsWithdrawal() bool { return e.Kind == EntryModel && e.Reason != "" }

// HasModel reports whether e is an EntryModel with a file.
func (e *Entry) HasModel() bool { return e.Kind == EntryModel && !e.IsWithdrawal() }

// IsRefusal reports whether e is the withdrawal with which a fit recorded that its sources allow no model.
func (e *Entry) IsRefusal() bool { return e.IsWithdrawal() && len(e.SourceIndexes) > 0 }

// ViewClass is the status of one label value in a consensus view.
type ViewClass struct {
	Value string `json:"value"`
	// HolderCount is the number of publishers that have enough rows of both this class and the one
	// with which the most classes can be compared.
	HolderCount int `json:"holder_count"`
	// Share is the class's share of the view's rows.
	Share float64 `json:"share"`
	// IsWithheld means that the class has fewer than GetMinHolderCount holders, and so no row in the view.
	IsWithheld bool `json:"is_withheld"`
}

// GetMinHolderCount returns the fewest holders of a class among whom colluderCount are a minority.
func GetMinHolderCount(colluderCount int) int { return 2*colluderCount + 1 }

// DescribeWithheldClasses returns a clause that names each withheld class, or "" if there is none.
func DescribeWithheldClasses(classes []ViewClass, colluderCount int) string {
	var descriptions []string
	for _, class := range classes {
		if class.IsWithheld {
			descriptions = append(descriptions, fmt.Sprintf("%q has %d", class.Value, class.HolderCount))
		}
	}
	if len(descriptions) == 0 {
		return ""
	}
	return fmt.Sprintf("a class needs %d publishers, but %s",
		GetMinHolderCount(colluderCount), strings.Join(descriptions, ", "))
}
