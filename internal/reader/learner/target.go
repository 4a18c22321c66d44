package learner

import (
	"fmt"
	"slices"
	"strconv"

	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/privacy/dataset"
)

// Task is a table whose label is any column of another one. Rows in which that is missing are left out.
type Task struct {
	Data      *dataset.Dataset
	Synthetic []Examples
	// Numbers is nil if the target is a category.
	Numbers *Numbers
	// ExcludedColumns names the columns that the model cannot read: the other outcomes, if the target is one.
	ExcludedColumns []string
}

// Numbers turns a model of a number's quantile ranges into one of its mean.
type Numbers struct {
	// values holds the target of each row of Task.Data, and classMeans the mean of those in each class.
	values, classMeans []float64
}

// FindTarget returns the index of the column to predict. An empty name selects the first outcome.
func FindTarget(tableSchema *schema.Schema, name string) (int, error) {
	if outcomes := tableSchema.Outcomes(); name == "" && len(outcomes) > 0 {
		return outcomes[0].ColumnIndex, nil
	}
	var names []string
	for _, column := range tableSchema.Columns {
		if column.LevelCount() > 1 && column.Type != schema.TypeCourseID {
			names = append(names, column.Name)
		}
	}
	if !slices.Contains(names, name) {
		return 0, fmt.Errorf("the target is %.80q; expected one of %q", name, names)
	}
	return tableSchema.FindColumn(name), nil
}

// NewTask makes the column at targetIndex the label of data and of synthetic. It modifies neither.
func NewTask(data *dataset.Dataset, synthetic []Examples, targetIndex int) (*Task, error) {
	if data.Schema.Course() != nil {
		data, synthetic = flattenCourses(data, synthetic, targetIndex)
	}
	column := &data.Schema.Columns[targetIndex]
	isPresent := make([]bool, data.RowCount())
	for row, code := range data.Columns[targetIndex] {
		isPresent[row] = code != column.MissingCode()
	}
	if slices.Contains(isPresent, false) {
		data = data.CopyRows(isPresent)
	}
	codes := data.Columns[targetIndex]
	if len(codes) == 0 || slices.Min(codes) == slices.Max(codes) {
		return nil, fmt.Errorf("column %q has fewer than 2 distinct values in the local records", column.Name)
	}
	task := &Task{Data: new(*data)}
	classes, classNames := assignClasses(column, codes)
	var excludedIndexes []int
	for _, outcome := range data.Schema.Outcomes() {
		if data.Schema.IsOutcome(targetIndex) && outcome.ColumnIndex != targetIndex {
			excludedIndexes = append(excludedIndexes, outcome.ColumnIndex)
			task.ExcludedColumns = append(task.ExcludedColumns, outcome.Column.Name)
		}
	}
	convertColumns := func(columns [][]byte) [][]byte {
		converted := slices.Clone(columns)
		for _, index := range excludedIndexes {
			converted[index] = make([]byte, len(columns[index]))
		}
		converted[targetIndex] = make([]byte, len(columns[targetIndex]))
		for row, code := range columns[targetIndex] {
			converted[targetIndex][row] = classes[code]
		}
		return converted
	}
	var err error
	if task.Data.Schema, err = data.Schema.WithLabel(targetIndex, classNames); err != nil {
		return nil, err
	}
	task.Data.Columns = convertColumns(data.Columns)
	for _, set := range synthetic {
		rows := slices.DeleteFunc(slices.Clone(set.listRows(task.Data.Schema).Rows), func(row uint32) bool {
			return set.Columns[targetIndex][row] == column.MissingCode()
		})
		if len(rows) > 0 {
			task.Synthetic = append(task.Synthetic, Examples{convertColumns(set.Columns), rows})
		}
	}
	if len(task.Synthetic) == 0 {
		return nil, fmt.Errorf("column %q is missing in every row of the view", column.Name)
	}
	if column.IsNumeric() {
		task.Numbers = newNumbers(column, codes, task.Data.Labels(), len(classNames))
	}
	return task, nil
}

// assignClasses returns the class of each code. A number gets ranges with about equal counts in codes.
func assignClasses(column *schema.Column, codes []byte) (classes [256]byte, names []string) {
	if !column.IsNumeric() {
		for code := range column.Values {
			classes[code] = byte(code)
		}
		return classes, column.Values
	}
	var counts [256]int
	for _, code := range codes {
		counts[code]++
	}
	// Each class takes its share of the rows that remain, so a frequent value does not use up several.
	remainingCount, classRowCount := len(codes), 0
	for code, count := range counts[:column.LevelCount()] {
		isFull := count > 0 && classRowCount > 0 &&
			(2*classRowCount+count)*(maxPairClassCount+1-len(names)) > 2*remainingCount
		if names == nil || (isFull && len(names) < maxPairClassCount) {
			names = append(names, strconv.Itoa(len(names)))
			remainingCount, classRowCount = remainingCount-classRowCount, 0
		}
		classes[code] = byte(len(names) - 1)
		classRowCount += count
	}
	return classes, names
}

func newNumbers(column *schema.Column, codes, classes []byte, classCount int) *Numbers {
	numbers := &Numbers{make([]float64, len(codes)), make([]float64, classCount)}
	counts := make([]float64, classCount)
	for row, class := range classes {
		numbers.values[row] = column.Levels()[codes[row]]
		counts[class]++
		numbers.classMeans[class] += (numbers.values[row] - numbers.classMeans[class]) / counts[class]
	}
	return numbers
}
