package source

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"time"
	_ "time/tzdata" // A hospital's server may have no zone database.

	flatbuffers "github.com/google/flatbuffers/go"
	"github.com/parquet-go/parquet-go"
)

// The offsets in each table's vtable, and the tags of types, from Arrow's Message.fbs and Schema.fbs.
const (
	arrowMessageHeader  = 8
	arrowSchemaFields   = 6
	arrowFieldName      = 4
	arrowFieldTypeTag   = 8
	arrowFieldType      = 10
	arrowTimestampZone  = 6
	arrowTimestampTag   = 10
	arrowDurationUnit   = 4
	arrowDurationTag    = 18
	arrowMessagePadding = 8
)

// ParseTimeZone accepts an IANA name, such as Europe/Berlin, or an offset, such as +01:00.
func ParseTimeZone(name string) (*time.Location, error) {
	if parsed, err := time.Parse("Z07:00", name); err == nil {
		_, offset := parsed.Zone()
		return time.FixedZone(name, offset), nil
	}
	zone, err := time.LoadLocation(name)
	if err != nil {
		return nil, fmt.Errorf("time zone is %q; expected a name such as America/Chicago, "+
			"or an offset such as +01:00", name)
	}
	return zone, nil
}

// arrowTimeUnits is Arrow's TimeUnit, whose default in a duration is at index 1.
var arrowTimeUnits = []time.Duration{time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}

// timeTypes holds what Parquet's own types omit, by column name.
type timeTypes struct {
	// zoneNames holds the time zone of each timestamp column, or "" for a local time.
	zoneNames map[string]string
	// durationUnits holds the unit of each duration column, which Parquet stores as a plain integer.
	durationUnits map[string]time.Duration
}

// readTimeTypes reads the Arrow schema that pandas, Polars and R store.
func readTimeTypes(file *parquet.File) timeTypes {
	encoded, _ := file.Lookup("ARROW:schema")
	message, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(message) <= arrowMessagePadding {
		return timeTypes{zoneNames: readPandasLocalTimes(file)}
	}
	message = message[arrowMessagePadding:]
	arrowSchema := getChildTable(flatbuffers.Table{Bytes: message, Pos: flatbuffers.GetUOffsetT(message)},
		arrowMessageHeader)
	fieldsOffset := flatbuffers.UOffsetT(arrowSchema.Offset(arrowSchemaFields))
	types := timeTypes{map[string]string{}, map[string]time.Duration{}}
	for index := range arrowSchema.VectorLen(fieldsOffset) {
		position := arrowSchema.Vector(fieldsOffset) + flatbuffers.UOffsetT(index*flatbuffers.SizeUOffsetT)
		field := flatbuffers.Table{Bytes: message, Pos: arrowSchema.Indirect(position)}
		switch name := getString(field, arrowFieldName); field.GetByteSlot(arrowFieldTypeTag, 0) {
		case arrowTimestampTag:
			types.zoneNames[name] = getString(getChildTable(field, arrowFieldType), arrowTimestampZone)
		case arrowDurationTag:
			duration := getChildTable(field, arrowFieldType)
			types.durationUnits[name] = arrowTimeUnits[duration.GetInt16Slot(arrowDurationUnit, 1)]
		}
	}
	return types
}

// readPandasLocalTimes returns the zoneNames of the local times of fastparquet, which stores no Arrow schema.
func readPandasLocalTimes(file *parquet.File) map[string]string {
	encoded, _ := file.Lookup("pandas")
	var metadata struct {
		Columns []struct {
			Name string
			Type string `json:"pandas_type"`
		}
	}
	_ = json.Unmarshal([]byte(encoded), &metadata) // Other writers store no such metadata.
	zoneNames := map[string]string{}
	for _, column := range metadata.Columns {
		if column.Type == "datetime" {
			zoneNames[column.Name] = ""
		}
	}
	return zoneNames
}

func getChildTable(parent flatbuffers.Table, slot flatbuffers.VOffsetT) (child flatbuffers.Table) {
	parent.Union(&child, flatbuffers.UOffsetT(parent.Offset(slot)))
	return child
}

func getString(table flatbuffers.Table, slot flatbuffers.VOffsetT) string {
	if offset := table.Offset(slot); offset != 0 {
		return table.String(table.Pos + flatbuffers.UOffsetT(offset))
	}
	return ""
}

// listRangeIndexes returns the named pandas indexes that are evenly spaced, which have no column.
func listRangeIndexes(file *parquet.File) (fields []virtualField) {
	encoded, _ := file.Lookup("pandas")
	var metadata struct {
		IndexColumns []struct {
			Kind, Name  string
			Start, Step int64
			Stop        int64
		} `json:"index_columns"`
	}
	_ = json.Unmarshal([]byte(encoded), &metadata) // An index that has a column is a string, and stays zero here.
	for _, index := range metadata.IndexColumns {
		// A file that was filtered or merged afterward keeps metadata that no longer describes its rows.
		isCurrent := index.Step != 0 && (index.Stop-index.Start+index.Step-int64(cmp.Compare(index.Step,
			0)))/index.Step == file.NumRows()
		if index.Kind == "range" && index.Name != "" && isCurrent {
			getCell := func(line int) Cell { return newIntegerCell(index.Start + int64(line-1)*index.Step) }
			fields = append(fields, virtualField{index.Name, getCell})
		}
	}
	return fields
}
