// Package batchtest draws valid schemas and batches with extreme structure, as a dishonest site
// could upload them.
package batchtest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/schema"
)

// ChooseValue returns one of values.
func ChooseValue[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

// DrawSchema returns a schema of the given kind.
func DrawSchema(random *rand.Rand, kind schema.Kind, maxClassCount int) *schema.Schema {
	if kind == schema.KindCourse {
		return drawCourseSchema(random)
	}
	columns := []string{formatCategory("label", min(ChooseValue(random, 2, 2, 2, 3, 10, schema.MaxLevelCount),
		maxClassCount))}
	if kind == schema.KindScan {
		columns = append(columns, "{name: image, type: image, height: 28, width: 28}")
	} else {
		for index := range ChooseValue(random, 1, 2, 7, 8, 9, 33, schema.MaxColumnCount-1) {
			columns = append(columns, drawColumn(random, fmt.Sprint("x", index)))
		}
	}
	random.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
	return schema.MustParse(fmt.Sprintf("{name: t, kind: %s, one_row_per_patient: true, label: label, "+
		"columns: [%s]}", kind, strings.Join(columns, ", ")))
}

func drawCourseSchema(random *rand.Rand) *schema.Schema {
	columns := []string{formatCategory("event", 2)}
	staticCount, measurementCount := random.IntN(3), random.IntN(2)
	for index := range max(staticCount, 1-measurementCount) {
		columns = append(
			columns,
			strings.Replace(drawColumn(random, fmt.Sprint("s", index)), "{", "{static: true, ", 1),
		)
	}
	for index := range measurementCount * ChooseValue(random, 1, 3) {
		columns = append(columns, ChooseValue(random, formatCategory(fmt.Sprint("x", index), 1+random.IntN(4)),
			fmt.Sprintf("{name: x%d, type: integer, min: 0, max: %d}", index, ChooseValue(random, 1, 8, 10_000))))
	}
	random.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
	return schema.MustParse(fmt.Sprintf("{name: t, kind: course, patient_id: id, time: {name: time, max: %d}, "+
		"event: event, columns: [%s]}", ChooseValue(random, 1, 2, 12, 70, schema.MaxCourseTime), strings.Join(columns, ", ")))
}

// repairCourses starts a course wherever a row could not continue one.
func repairCourses(rows *batch.Batch) {
	course, markers, times := rows.Schema.Course(), rows.Columns[schema.CourseIDIndex], rows.Columns[schema.CourseTimeIndex]
	for row := range markers {
		times[row], markers[row] = min(times[row], byte(course.MaxTime)), schema.FirstStepCode
		if row > 0 && times[row] > times[row-1] && !course.IsSurvival() {
			markers[row], rows.Labels()[row] = 0, max(rows.Labels()[row], rows.Labels()[row-1])
			for _, index := range course.StaticIndexes {
				rows.Columns[index][row] = rows.Columns[index][row-1]
			}
		}
	}
}

func drawColumn(random *rand.Rand, name string) string {
	return ChooseValue(random,
		formatCategory(name, ChooseValue(random, 1, 2, 5, 30, schema.MaxLevelCount)),
		fmt.Sprintf("{name: %s, type: integer, min: 0, max: %d}", name, ChooseValue(random, 1, 8, 32, 254, 10_000)),
	)
}

func formatCategory(name string, valueCount int) string {
	values := make([]string, valueCount)
	for index := range values {
		values[index] = fmt.Sprint("v", index)
	}
	return fmt.Sprintf("{name: %s, type: category, values: [%s]}", name, strings.Join(values, ", "))
}

// DrawBatch returns rows whose columns are constant, skewed, periodic, or functions of other columns.
func DrawBatch(random *rand.Rand, tableSchema *schema.Schema, rowCount int) *batch.Batch {
	rows := batch.New(tableSchema, rowCount)
	fillCodes(random, rows.Labels(), tableSchema.ClassCount(), rows.Labels())
	for index, codes := range rows.Columns {
		if column := &tableSchema.Columns[index]; column.Type == schema.TypeImage {
			fillCodes(random, codes, math.MaxUint8+1, rows.Labels())
		} else if index != tableSchema.LabelIndex() {
			fillCodes(random, codes, column.LevelCount()+1,
				ChooseValue(random, rows.Labels(), rows.Columns[random.IntN(index+1)]))
		}
	}
	if tableSchema.Course() != nil {
		repairCourses(rows)
	}
	return rows
}

func fillCodes(random *rand.Rand, codes []byte, codeCount int, parent []byte) {
	offset := ChooseValue(random, 0, codeCount-1, random.IntN(codeCount))
	period := 1 + random.IntN(300)
	patterns := []func(cell int) int{
		func(int) int { return 0 },
		func(int) int { return random.IntN(codeCount) },
		func(int) int { return int(float64(codeCount) * math.Pow(random.Float64(), 8)) },
		func(cell int) int { return cell % period },
		func(cell int) int { return cell * codeCount / len(codes) },
		func(cell int) int { return int(parent[cell/(len(codes)/len(parent))]) * period },
	}
	common := ChooseValue(random, patterns...)
	rare := ChooseValue(random, patterns...)
	rareShare := ChooseValue(random, 0, 0.0005, 0.003, 0.02, 0.5)
	for cell := range codes {
		getCode := common
		if random.Float64() < rareShare {
			getCode = rare
		}
		codes[cell] = byte((offset + getCode(cell)) % codeCount)
	}
}
