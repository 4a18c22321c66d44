package source

import (
	"cmp"
	"errors"
	"math/big"
	"regexp"
	"strconv"
	"strings"

	"github.com/xuri/excelize/v2"
)

const (
	// maxFormulaLength is Excel's limit. It bounds the time for nested arguments, which is quadratic.
	maxFormulaLength = 8192
	scratchSheet     = "Sheet1"
)

// precisionTokenPattern matches a string literal, the start of a ROUND, a parenthesis, a comma, a comparison
// operator, or any other character.
var precisionTokenPattern = regexp.MustCompile(`(?s)"[^"]*"|ROUND\(|<>|[<>]=|.`)

// discontinuityPattern matches the operations whose result a rounding error can change by a step.
var discontinuityPattern = regexp.MustCompile(`[<=>]|ROUND\(|INT\(`)

// roundedCalculator rounds numbers to 15 significant digits, as spreadsheets and Apache POI do. To excelize,
// 1.3-1 exceeds 0.3. It changes formulas, so it calculates in a workbook of its own.
type roundedCalculator struct {
	workbook, scratch *excelize.File
	sheet             string
}

// copyRow copies a self-contained row to the scratch workbook, and reports whether rounding changed a formula.
func (c *roundedCalculator) copyRow(row storedRow) (isChanged bool) {
	var err error
	defer recoverError(&err) // One patient's formula must not fail the read.
	formulas, needsRounding := make([]string, len(row.Cells)), false
	for index, cell := range row.Cells {
		if cell.Formula != nil {
			// Unlike the stored formula, this one has its conditions and blank tests rewritten.
			if formulas[index], err = c.workbook.GetCellFormula(c.sheet, cell.Name); err != nil {
				return false
			}
			needsRounding = needsRounding || discontinuityPattern.MatchString(formulas[index])
		}
	}
	if !needsRounding {
		return false
	}
	if c.scratch == nil {
		c.scratch = excelize.NewFile()
	}
	for _, cell := range row.Cells {
		if cell.Formula == nil && c.copyValue(cell.Name, cell.Type) != nil {
			return false
		}
	}
	hasChangedFormula := false
	for index, cell := range row.Cells {
		if cell.Formula != nil {
			rounded := c.roundFormula(cell.Name, formulas[index])
			if c.scratch.SetCellFormula(scratchSheet, cell.Name, rounded) != nil {
				return false
			}
			hasChangedFormula = hasChangedFormula || rounded != formulas[index]
		}
	}
	return hasChangedFormula
}

func (c *roundedCalculator) copyValue(name, cellType string) error {
	value, err := c.workbook.GetCellValue(c.sheet, name, excelize.Options{RawCellValue: true})
	switch cellType {
	case "", "n":
		return errors.Join(err, c.scratch.SetCellDefault(scratchSheet, name, value))
	case "b":
		return errors.Join(err, c.scratch.SetCellBool(scratchSheet, name, value == "1"))
	}
	return errors.Join(err, c.scratch.SetCellStr(scratchSheet, name, value))
}

// formulaLevel is the text since an open parenthesis.
type formulaLevel struct {
	opening   string
	arguments []string
	// The current argument is left, operator and right. Only a comparison has the first two.
	left, operator, right string
}

// roundFormula rounds each argument and parenthesis, innermost first. It calculates in the cell with the given name.
func (c *roundedCalculator) roundFormula(name, formula string) string {
	if len(formula) > maxFormulaLength {
		return formula
	}
	var current formulaLevel
	var enclosing []formulaLevel
	for _, token := range precisionTokenPattern.FindAllString(formula, -1) {
		switch token {
		case "(", "ROUND(":
			enclosing, current = append(enclosing, current), formulaLevel{opening: token}
		case ",":
			current.arguments = append(current.arguments, c.roundArgument(name, current))
			current.left, current.operator, current.right = "", "", ""
		case "<", "<=", "=", "<>", ">=", ">":
			current.left, current.operator, current.right = current.left+current.operator+current.right, token, ""
		case ")":
			if len(enclosing) == 0 {
				return formula
			}
			text := c.formatCall(name, current.opening, append(current.arguments, c.roundArgument(name, current)))
			enclosing, current = enclosing[:len(enclosing)-1], enclosing[len(enclosing)-1]
			current.right += text
		default:
			current.right += token
		}
	}
	if len(enclosing) > 0 || current.arguments != nil {
		return formula
	}
	return c.roundArgument(name, current)
}

// roundArgument replaces arithmetic by its result, and the operands of a comparison by 0 if they are equal.
func (c *roundedCalculator) roundArgument(name string, level formulaLevel) string {
	if level.operator != "" {
		if left := c.calculateNumber(name, level.left); left != "" && left == c.calculateNumber(name, level.right) {
			return "0" + level.operator + "0"
		}
		return level.left + level.operator + level.right
	}
	if strings.ContainsAny(level.right, "+-*/^") && !strings.Contains(level.right, `"`) {
		return cmp.Or(c.calculateNumber(name, level.right), level.right)
	}
	return level.right
}

// formatCall replaces the ROUND of a number by its result. That of excelize is inexact, and rounds 0.4999999999 up.
func (c *roundedCalculator) formatCall(name, opening string, arguments []string) string {
	if opening == "ROUND(" && len(arguments) == 2 {
		number, isNumber := new(big.Rat).SetString(c.calculateNumber(name, arguments[0]))
		digitCount, err := strconv.ParseUint(strings.TrimSpace(arguments[1]), 10, 8)
		if isNumber && err == nil {
			return "(" + number.FloatString(int(digitCount)) + ")"
		}
	}
	return opening + strings.Join(arguments, ",") + ")"
}

// calculateNumber returns the result of expression to 15 significant digits, or "" if it is no number.
func (c *roundedCalculator) calculateNumber(name, expression string) string {
	if c.scratch.SetCellFormula(scratchSheet, name, expression) != nil {
		return ""
	}
	result, isCalculated := calculateCell(c.scratch, scratchSheet, name)
	number, err := strconv.ParseFloat(result, 64)
	if !isCalculated || err != nil {
		return ""
	}
	return strconv.FormatFloat(number, 'G', 15, 64)
}
