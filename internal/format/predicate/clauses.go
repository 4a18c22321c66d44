package predicate

import (
	"slices"

	sql "github.com/AfterShip/clickhouse-sql-parser/parser"
)

// maxClauseTermCount bounds the terms in all clauses of one OR, which would grow exponentially.
const maxClauseTermCount = 256

// clause is a condition, and the number of comparisons and other terms that it evaluates.
type clause struct {
	condition

	termCount int
}

func joinClauses(isConjunction bool, left, right clause) clause {
	return clause{newJunction(isConjunction, left.condition, right.condition), left.termCount + right.termCount}
}

// ListClauses returns predicates whose conjunction equals p, each on another set of columns. They have the text of p.
// Their order is part of stored formats.
func (p *Predicate) ListClauses() []*Predicate {
	p.clauseOnce.Do(func() {
		expression, _ := parseExpression(p.text) // Compile has parsed it.
		for _, part := range (&compiler{columns: p.columns}).compileClauses(expression, false) {
			p.clauses = append(p.clauses, &Predicate{text: p.text, columns: p.columns, root: part.condition})
		}
	})
	return p.clauses
}

// compileClauses returns the conjunctive normal form of a valid expression or of its negation. De Morgan's laws and the
// distributive law hold in three-valued logic too.
func (c *compiler) compileClauses(expression sql.Expr, isNegated bool) []clause {
	if items, isList := listItems(expression); isList {
		return c.compileClauses(items[0], isNegated)
	}
	if e, isUnary := expression.(*sql.UnaryExpr); isUnary && e.Kind == sql.KeywordNot {
		return c.compileClauses(e.Expr, !isNegated)
	}
	e, isBinary := expression.(*sql.BinaryOperation)
	if !isBinary || (e.Operation != "AND" && e.Operation != "OR") {
		compiled, _ := c.compileCondition(expression) // Compile has compiled it.
		return []clause{{negateIf(isNegated, compiled), 1}}
	}
	left, right := c.compileClauses(e.LeftExpr, isNegated), c.compileClauses(e.RightExpr, isNegated)
	if (e.Operation == "AND") != isNegated {
		return mergeClauses(slices.Concat(left, right))
	}
	wholeLeft, wholeRight := conjoinClauses(left), conjoinClauses(right)
	if wholeLeft.termCount*len(right)+wholeRight.termCount*len(left) > maxClauseTermCount {
		return []clause{joinClauses(false, wholeLeft, wholeRight)}
	}
	var clauses []clause
	for _, first := range left {
		for _, second := range right {
			clauses = append(clauses, joinClauses(false, first, second))
		}
	}
	return mergeClauses(clauses)
}

func conjoinClauses(clauses []clause) clause {
	whole := clauses[0]
	for _, next := range clauses[1:] {
		whole = joinClauses(true, whole, next)
	}
	return whole
}

// mergeClauses joins the clauses on equal columns, such as the two limits of a tolerance.
func mergeClauses(clauses []clause) (merged []clause) {
	for _, next := range clauses {
		index := slices.IndexFunc(
			merged,
			func(c clause) bool { return slices.Equal(c.columnIndexes, next.columnIndexes) },
		)
		if index < 0 {
			merged = append(merged, next)
		} else {
			merged[index] = joinClauses(true, merged[index], next)
		}
	}
	return merged
}
