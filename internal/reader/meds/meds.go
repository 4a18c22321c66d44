// Package meds writes courses in the Medical Event Data Standard, version 0.4.
package meds

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/parquet-go/parquet-go"

	"cirrus.example/cirrus/internal/format/schema"
)

const (
	// DataDirectory holds a file of events for each batch, and MetadataDirectory the files of ListMetadataFiles.
	DataDirectory, MetadataDirectory = "data", "metadata"

	formatVersion = "0.4.1"
	// endCode marks a course's last step, which may have no other event.
	endCode = "COURSE_END"
)

// origin is the date of the time 0 of every course.
var origin = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

type event struct {
	SubjectID int64 `parquet:"subject_id"`
	// Time is 0, which is written as null, for a static column.
	Time         int64    `parquet:"time,optional,timestamp(microsecond:local)"`
	Code         string   `parquet:"code,dict"`
	NumericValue *float32 `parquet:"numeric_value"`
}

type codeDescription struct {
	Code        string `parquet:"code"`
	Description string `parquet:"description"`
}

type subjectSplit struct {
	SubjectID int64  `parquet:"subject_id"`
	Split     string `parquet:"split,dict"`
}

// Converter converts the batches of one table. It is safe for concurrent use.
type Converter struct {
	schema *schema.Schema
	// events[column][level] has the Code and NumericValue of a cell.
	events       [][]event
	descriptions []codeDescription

	mutex      sync.Mutex
	subjectIDs []int64
}

// NewConverter refuses a table without courses.
func NewConverter(tableSchema *schema.Schema) (*Converter, error) {
	course := tableSchema.Course()
	if course == nil {
		return nil, fmt.Errorf("MEDS holds patients' courses, but table %q does not have kind course", tableSchema.Name)
	}
	c := &Converter{
		schema: tableSchema, events: make([][]event, len(tableSchema.Columns)),
		descriptions: []codeDescription{{Code: endCode, Description: "The last step of the course"}},
	}
	for index := schema.CourseTimeIndex + 1; index < len(c.events); index++ {
		column := &tableSchema.Columns[index]
		for _, level := range column.Levels() {
			c.events[index] = append(c.events[index], event{Code: column.Name, NumericValue: new(float32(level))})
		}
		if description := column.Name; column.IsNumeric() {
			if column.Unit != "" {
				description += " in " + column.Unit
			}
			c.descriptions = append(c.descriptions, codeDescription{Code: column.Name, Description: description})
		}
		for level, value := range column.Values {
			code := column.Name + "//" + value
			c.events[index] = append(c.events[index], event{Code: code})
			if index != course.EventIndex || level == schema.EventCode {
				c.descriptions = append(
					c.descriptions,
					codeDescription{Code: code, Description: column.Name + " is " + value},
				)
			}
		}
	}
	return c, nil
}

// ConvertBatch returns the data file of a batch's columns, whose rows have courseIDs. The event occurs once, at its
// first step. A time without a unit counts hours.
func (c *Converter) ConvertBatch(columns [][]byte, courseIDs []int64) ([]byte, error) {
	course, unit := c.schema.Course(), cmp.Or(c.schema.Time.GetUnitDuration(), time.Hour)
	var events []event
	appendCells := func(row int, indexes []int, at int64) {
		for _, index := range indexes {
			if code := int(columns[index][row]); code < len(c.events[index]) {
				cell := c.events[index][code]
				cell.SubjectID, cell.Time = courseIDs[row], at
				events = append(events, cell)
			}
		}
	}
	for row, id := range courseIDs {
		at := origin.Add(time.Duration(columns[schema.CourseTimeIndex][row]) * unit).UnixMicro()
		isFirst, states := row == 0 || id != courseIDs[row-1], columns[course.EventIndex]
		if isFirst {
			appendCells(row, course.StaticIndexes, 0)
		}
		appendCells(row, course.MeasurementIndexes, at)
		if states[row] == schema.EventCode && (isFirst || states[row-1] != schema.EventCode) {
			appendCells(row, []int{course.EventIndex}, at)
		}
		if row+1 == len(courseIDs) || id != courseIDs[row+1] {
			events = append(events, event{SubjectID: id, Time: at, Code: endCode})
		}
	}
	c.mutex.Lock()
	c.subjectIDs = append(c.subjectIDs, slices.Compact(slices.Clone(courseIDs))...)
	c.mutex.Unlock()
	return encodeRows(events)
}

const splitsName, codesName = "subject_splits.parquet", "codes.parquet"

// ListParquetMetadataPaths returns the Parquet files of a data set that hold no events.
func ListParquetMetadataPaths() []string {
	return []string{MetadataDirectory + "/" + splitsName, MetadataDirectory + "/" + codesName}
}

// ListMetadataFiles returns the content of each metadata file by name, once every batch is converted. A tenth of the
// subjects is in each of the splits tuning and held_out.
func (c *Converter) ListMetadataFiles(citation string) (files map[string][]byte, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var splits []subjectSplit
	for _, id := range slices.Compact(slices.Sorted(slices.Values(c.subjectIDs))) {
		splits = append(splits, subjectSplit{id, cmp.Or([10]string{"tuning", "held_out"}[id%10], "train")})
	}
	files = map[string][]byte{}
	if files[splitsName], err = encodeRows(splits); err != nil {
		return nil, err
	}
	if files[codesName], err = encodeRows(c.descriptions); err != nil {
		return nil, err
	}
	files["dataset.json"], err = json.MarshalIndent(map[string]string{
		"dataset_name": c.schema.Name, "dataset_version": citation, "etl_name": "cirrus", "meds_version": formatVersion,
	}, "", "  ")
	return files, err
}

func encodeRows[Row any](rows []Row) ([]byte, error) {
	var file bytes.Buffer
	err := parquet.Write(&file, rows, parquet.Compression(&parquet.Snappy))
	return file.Bytes(), err
}
