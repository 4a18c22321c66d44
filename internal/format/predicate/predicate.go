// Package predicate evaluates SQL predicates on rows of one-byte codes, with SQL's three-valued logic. Schemas'
// constraints and readers' cohorts share it. Its results are a stored format, because they select a view's rows.
package predicate

import (
	"fmt"
	"slices"
	"sync"
)

const (
	// MaxSize is the largest predicate, in bytes.
	MaxSize = 4096
	// MaxDepth limits the nesting of parentheses, NOT and signs.
	MaxDepth = 32
	// blockRowCount keeps the intermediate results in the cache.
	blockRowCount = 2048
	// maxEnumeratedRowCount covers any two columns, and a small third one.
	maxEnumeratedRowCount = 1 << 18
)

// Truth is the value of a predicate for one row. In this order, AND is the minimum and OR the maximum.
type Truth byte

// The truth values. A comparison with a missing cell is Unknown.
const (
	False Truth = iota
	Unknown
	True
)

// Column describes the codes of one column. A code is an index into Levels or Values, and the next one is NULL.
// A column with neither cannot be used.
type Column struct {
	Name   string
	Levels []float64
	Values []string
}

func (c *Column) countCodes() int { return len(c.Levels) + len(c.Values) + 1 }

// Predicate is immutable, and safe for concurrent use.
type Predicate struct {
	text    string
	columns []Column
	root    condition
	// clauses is the result of ListClauses.
	clauses    []*Predicate
	clauseOnce sync.Once
}

// Compile parses text, and checks its names, types and categories against columns.
func Compile(text string, columns []Column) (*Predicate, error) {
	if len(text) > MaxSize {
		return nil, fmt.Errorf("the predicate has %d bytes; the limit is %d", len(text), MaxSize)
	}
	expression, err := parseExpression(text)
	if err != nil {
		return nil, err
	}
	root, err := (&compiler{columns: columns}).compileCondition(expression)
	if err != nil {
		return nil, err
	}
	return &Predicate{text: text, columns: columns, root: root}, nil
}

// String returns the text that was compiled.
func (p *Predicate) String() string { return p.text }

// ListColumnIndexes returns the sorted indexes of the columns that the predicate reads.
func (p *Predicate) ListColumnIndexes() []int { return slices.Clone(p.root.columnIndexes) }

// Evaluate returns the truth value of each of rowCount rows. cells[i] holds the codes of column i.
func (p *Predicate) Evaluate(cells [][]byte, rowCount int) []Truth {
	truths := make([]Truth, rowCount)
	for start := 0; start < rowCount; start += blockRowCount {
		p.root.evaluate(block{cells, start}, truths[start:min(start+blockRowCount, rowCount)])
	}
	return truths
}

// SelectRows returns the indexes of the rows for which the predicate is True, as WHERE does.
func (p *Predicate) SelectRows(cells [][]byte, rowCount int) (rows []int32) {
	for row, truth := range p.Evaluate(cells, rowCount) {
		if truth == True {
			rows = append(rows, int32(row))
		}
	}
	return rows
}

// FindMaxTruth returns an upper bound on the value of any row. It is exact if the columns have few combinations.
func (p *Predicate) FindMaxTruth() Truth {
	rowCount := 1
	for _, index := range p.root.columnIndexes {
		if rowCount *= p.columns[index].countCodes(); rowCount > maxEnumeratedRowCount {
			return True
		}
	}
	cells := make([][]byte, len(p.columns))
	stride := 1
	for _, index := range p.root.columnIndexes {
		codeCount := p.columns[index].countCodes()
		cells[index] = make([]byte, rowCount)
		for row := range rowCount {
			cells[index][row] = byte(row / stride % codeCount)
		}
		stride *= codeCount
	}
	return slices.Max(p.Evaluate(cells, rowCount))
}
