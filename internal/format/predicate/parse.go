package predicate

import (
	"errors"
	"fmt"
	"reflect"
	"strings"

	sql "github.com/AfterShip/clickhouse-sql-parser/parser"
)

// The parser takes only statements. The line break keeps the columns of its errors those of the predicate.
const statementPrefix = "SELECT 1 WHERE\n"

func parseExpression(text string) (sql.Expr, error) {
	if strings.TrimSpace(text) == "" {
		return nil, errors.New("the predicate is empty")
	}
	statements, err := sql.NewParser(statementPrefix + text).ParseStmts()
	if failure, isLocated := errors.AsType[*sql.ParseError](err); isLocated {
		offset := min(max(int(failure.Pos)-len(statementPrefix), 0), len(text))
		if failure.Got == nil && (offset == 0 || offset == len(text)) {
			return nil, errors.New("the predicate is incomplete; check its quotes, parentheses and last operator")
		}
		return nil, fmt.Errorf("syntax error at %.40q; %s", text[offset:], grammarHint)
	}
	if err != nil {
		return nil, fmt.Errorf("syntax error: %w", err)
	}
	query, isQuery := statements[0].(*sql.SelectQuery)
	if len(statements) > 1 || !isQuery || query.Where == nil || !reflect.DeepEqual(*query, sql.SelectQuery{
		SelectPos:    query.SelectPos,
		StatementEnd: query.StatementEnd,
		SelectItems:  query.SelectItems,
		Where:        query.Where,
	}) {
		return nil, errors.New("another SQL clause or statement follows the predicate")
	}
	return query.Where.Expr, nil
}

// listItems returns the expressions in parentheses, or false if expression is anything else.
func listItems(expression sql.Expr) (items []sql.Expr, isList bool) {
	list, isList := expression.(*sql.ParamExprList)
	if !isList || list.ColumnArgList != nil || list.Items == nil || list.Items.HasDistinct {
		return nil, false
	}
	for _, item := range list.Items.Items {
		if wrapper, isWrapped := item.(*sql.ColumnExpr); isWrapped && wrapper.Alias == nil {
			item = wrapper.Expr
		}
		items = append(items, item)
	}
	return items, len(items) > 0
}

// getKeyword returns the upper-case word of an unquoted name or a literal such as NULL, or "".
func getKeyword(expression sql.Expr) string {
	switch e := expression.(type) {
	case *sql.NullLiteral:
		return "NULL"
	case *sql.BoolLiteral:
		return strings.ToUpper(e.Literal)
	case *sql.Ident:
		if e.QuoteType != sql.DoubleQuote && e.QuoteType != sql.BackTicks {
			return strings.ToUpper(e.Name)
		}
	}
	return ""
}
