package schema

import (
	"fmt"
	"strings"
)

// CheckNewNames refuses the names that query engines cannot tell apart or address. Parse accepts them,
// because earlier releases registered such tables.
func (s *Schema) CheckNewNames() error {
	if strings.Contains(s.Name, ".") {
		return fmt.Errorf("name %q has a period, which Delta Sharing does not allow in a table name", s.Name)
	}
	return s.CheckColumnCase(true)
}

// CheckColumnCase refuses column names that differ only in case. If hasProbabilities is set, they include
// the predictions of the outcomes.
func (s *Schema) CheckColumnCase(hasProbabilities bool) error {
	var names []string
	for _, column := range s.Columns {
		names = append(names, column.Name)
	}
	if hasProbabilities {
		for _, outcome := range s.outcomes {
			names = append(names, outcome.PredictionName)
		}
	}
	for index, name := range names {
		for _, earlier := range names[:index] {
			if strings.EqualFold(earlier, name) {
				return fmt.Errorf("columns %q and %q differ only in case, which Delta Sharing and SQL ignore",
					earlier, name)
			}
		}
	}
	return nil
}
