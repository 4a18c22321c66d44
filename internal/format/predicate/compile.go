package predicate

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	sql "github.com/AfterShip/clickhouse-sql-parser/parser"
)

const grammarHint = `a predicate has comparisons, IN, BETWEEN, IS NULL, AND, OR, NOT and + - * /, ` +
	`with 'text' in single quotes and unusual "names" in double quotes`

// compiler accepts only what means the same in the parser's dialect and in standard SQL. The two order
// comparisons, BETWEEN and IS differently, so none of them may be an operand of another.
type compiler struct {
	columns             []Column
	depth, operandCount int
}

// operand is a number, a category column or a text. NULL is a number.
type operand struct {
	number
	// source is the operand as it was written, without quotes if it is a text.
	source        string
	isText        bool
	isLiteral     bool
	isNull        bool
	categoryIndex int
	category      *Column
}

func newUnsupportedError(expression sql.Expr, expected string) error {
	return fmt.Errorf("%.80q is not %s; %s", sql.Format(expression), expected, grammarHint)
}

// compileNested calls compile one level deeper.
func compileNested[Result any](
	c *compiler, compile func(sql.Expr) (Result, error), expression sql.Expr,
) (result Result, _ error) {
	if c.depth == MaxDepth {
		return result, fmt.Errorf("the predicate nests more than %d levels", MaxDepth)
	}
	c.depth++
	defer func() { c.depth-- }()
	return compile(expression)
}

func (c *compiler) compileCondition(expression sql.Expr) (condition, error) {
	result, err := c.compileUnfolded(expression)
	if err != nil {
		return result, err
	}
	return foldIntoTable(result, len(c.columns)), nil
}

func (c *compiler) compileUnfolded(expression sql.Expr) (condition, error) {
	if items, isList := listItems(expression); isList && len(items) == 1 {
		return compileNested(c, c.compileCondition, items[0])
	}
	if truth, isConstant := map[string]Truth{"TRUE": True, "FALSE": False, "NULL": Unknown}[getKeyword(expression)]; isConstant {
		return newConstant(truth), nil
	}
	switch e := expression.(type) {
	case *sql.UnaryExpr:
		if e.Kind == sql.KeywordNot {
			negated, err := compileNested(c, c.compileCondition, e.Expr)
			return negateIf(true, negated), err
		}
	case *sql.IsNullExpr:
		value, err := c.compileOperand(e.Expr)
		return newNullTest(value.number), err
	case *sql.IsNotNullExpr:
		value, err := c.compileOperand(e.Expr)
		return negateIf(true, newNullTest(value.number)), err
	case *sql.BetweenClause:
		lower, err := c.compileComparison(e.Expr, ">=", e.Between)
		if err != nil {
			return lower, err
		}
		upper, err := c.compileComparison(e.Expr, "<=", e.And)
		return negateIf(e.Not, newJunction(true, lower, upper)), err
	case *sql.BinaryOperation:
		if !e.HasGlobal && !e.HasNot {
			return c.compileBinaryCondition(e)
		}
	}
	return condition{}, newUnsupportedError(expression, "a condition")
}

func (c *compiler) compileBinaryCondition(e *sql.BinaryOperation) (condition, error) {
	operator := string(e.Operation)
	switch operator {
	case "AND", "OR":
		left, err := c.compileCondition(e.LeftExpr)
		if err != nil {
			return left, err
		}
		right, err := c.compileCondition(e.RightExpr)
		return newJunction(operator == "AND", left, right), err
	case "IN", "NOT IN":
		items, isList := listItems(e.RightExpr)
		if !isList {
			return condition{}, newUnsupportedError(e.RightExpr, "a list in parentheses")
		}
		result := newConstant(False)
		for _, item := range items {
			equality, err := c.compileComparison(e.LeftExpr, "=", item)
			if err != nil {
				return equality, err
			}
			result = newJunction(false, result, equality)
		}
		return negateIf(operator == "NOT IN", result), nil
	}
	if _, isComparison := comparisons[operator]; !isComparison {
		return condition{}, newUnsupportedError(e, "a condition")
	}
	return c.compileComparison(e.LeftExpr, operator, e.RightExpr)
}

func (c *compiler) compileComparison(leftSide sql.Expr, operator string, rightSide sql.Expr) (condition, error) {
	left, err := c.compileOperand(leftSide)
	if err != nil {
		return condition{}, err
	}
	right, err := c.compileOperand(rightSide)
	if err != nil {
		return condition{}, err
	}
	if left.isNull || right.isNull {
		// SQL allows it, but as a constraint it would silently pass every row.
		return condition{}, errors.New("a comparison with NULL is never true or false; use IS NULL or IS NOT NULL")
	}
	results := comparisons[operator]
	if left.category == nil && right.category == nil {
		if left.isText || right.isText {
			return condition{}, fmt.Errorf("%.80q and %.80q cannot be compared; only a category column has text",
				left.source, right.source)
		}
		return newComparison(left.number, right.number, results), nil
	}
	if left.category == nil {
		left, right = right, left
	}
	if results[0] != results[2] {
		return condition{}, fmt.Errorf("category %q has no order; use =, <> or IN", left.source)
	}
	converted, err := convertToCodes(right, left.category)
	return newComparison(left.number, converted, results), err
}

// convertToCodes returns value as a code of category, or as -1 for a cell that category lacks.
func convertToCodes(value operand, category *Column) (number, error) {
	if value.category != nil {
		codes := make([]float64, len(value.category.Values))
		for code, text := range value.category.Values {
			codes[code] = float64(slices.Index(category.Values, text))
		}
		return newColumnNumber(value.categoryIndex, codes), nil
	}
	code := slices.Index(category.Values, value.source)
	if !value.isLiteral || code < 0 {
		return number{}, fmt.Errorf("%.80q is not a value of column %q, which has %.40q",
			value.source, category.Name, category.Values)
	}
	return newConstant(float64(code)), nil
}

func (c *compiler) compileOperand(expression sql.Expr) (operand, error) {
	// IN repeats its left side for each item, so the size alone does not bound the time of an evaluation.
	if c.operandCount++; c.operandCount > MaxSize {
		return operand{}, fmt.Errorf("with its IN lists expanded, the predicate has more than %d operands", MaxSize)
	}
	if items, isList := listItems(expression); isList && len(items) == 1 {
		return compileNested(c, c.compileOperand, items[0])
	}
	if getKeyword(expression) == "NULL" {
		return operand{number: newConstant(math.NaN()), source: "NULL", isNull: true}, nil
	}
	switch e := expression.(type) {
	case *sql.StringLiteral:
		text := strings.ReplaceAll(e.Literal, "''", "'")
		return operand{number: newConstant(0.0), source: text, isText: true, isLiteral: true}, nil
	case *sql.NumberLiteral:
		if value, err := strconv.ParseFloat(e.Literal, 64); err == nil && !strings.ContainsAny(e.Literal, "xX") {
			return operand{number: newConstant(value), source: e.Literal, isLiteral: true}, nil
		}
	case *sql.Ident:
		return c.compileColumn(strings.ReplaceAll(e.Name, `""`, `"`))
	case *sql.UnaryExpr:
		if e.Kind == sql.TokenKindMinus || e.Kind == sql.TokenKindPlus {
			value, err := compileNested(c, c.compileNumber, e.Expr)
			return operand{number: newArithmetic(newConstant(0.0), e.Kind[0], value), source: "a number"}, err
		}
	case *sql.BinaryOperation:
		if slices.Contains([]sql.TokenKind{"+", "-", "*", "/"}, e.Operation) {
			left, err := c.compileNumber(e.LeftExpr)
			if err != nil {
				return operand{}, err
			}
			right, err := c.compileNumber(e.RightExpr)
			return operand{number: newArithmetic(left, e.Operation[0], right), source: "a number"}, err
		}
	}
	return operand{}, newUnsupportedError(expression, "a column, a decimal number or a text")
}

func (c *compiler) compileNumber(expression sql.Expr) (number, error) {
	value, err := c.compileOperand(expression)
	if err == nil && (value.isText || value.category != nil) {
		err = fmt.Errorf("%.80q is not a number, so it has no arithmetic", value.source)
	}
	return value.number, err
}

// compileColumn ignores the case of name, as SQL does, unless a column has exactly that name.
func (c *compiler) compileColumn(name string) (operand, error) {
	var matches []int
	names := make([]string, len(c.columns))
	for index, column := range c.columns {
		names[index] = column.Name
		if strings.EqualFold(column.Name, name) {
			matches = append(matches, index)
		}
	}
	if index := slices.Index(names, name); index >= 0 {
		matches = []int{index}
	}
	if len(matches) != 1 {
		return operand{}, fmt.Errorf("%.80q is not one of the columns %.40q; a text needs single quotes", name, names)
	}
	index, column := matches[0], &c.columns[matches[0]]
	switch {
	case len(column.Levels) > 0:
		return operand{number: newColumnNumber(index, column.Levels), source: name}, nil
	case len(column.Values) == 0:
		return operand{}, fmt.Errorf("column %q is neither a number nor a category", name)
	}
	result := operand{source: name, category: column, categoryIndex: index}
	result.number, _ = convertToCodes(result, column) // It fails only for a literal.
	return result, nil
}
