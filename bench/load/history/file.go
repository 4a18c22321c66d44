package history

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"
	"sync"

	"cirrus.example/cirrus/internal/base/parallel"
)

// FileName is the name of the history in a run's output directory.
const FileName = "history.jsonl"

// The fields of History are the only list of event types.
var namesByType, fieldsByName = indexEventTypes()

func indexEventTypes() (map[reflect.Type]string, map[string]int) {
	names := map[reflect.Type]string{}
	fields := map[string]int{}
	for index, field := range reflect.VisibleFields(reflect.TypeFor[History]()) {
		name := field.Tag.Get("event")
		names[field.Type.Elem()] = name
		fields[name] = index
	}
	return names, fields
}

// Recorder writes one line, {"<type>": <event>}, for each event. It is safe for concurrent use.
type Recorder struct {
	Clock

	mutex  sync.Mutex
	file   *os.File
	writer *bufio.Writer
	err    error
}

// OpenRecorder appends to the history at path, which it creates if necessary.
func OpenRecorder(path string, clock Clock) (*Recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	return &Recorder{Clock: clock, file: file, writer: bufio.NewWriterSize(file, 1<<16)}, err
}

// RecordEvent appends event, whose type must be an element type of History. Close reports errors.
func (r *Recorder) RecordEvent(event any) {
	name, isKnown := namesByType[reflect.TypeOf(event)]
	if !isKnown {
		panic(fmt.Sprintf("%T is not a history event", event))
	}
	line, err := json.Marshal(map[string]any{name: event})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		_, err = r.writer.Write(append(line, '\n'))
	}
	if r.err == nil {
		r.err = err
	}
}

// Close flushes and closes the history.
func (r *Recorder) Close() error { return errors.Join(r.Flush(), r.file.Close()) }

// Flush writes the buffered events, and returns the first error of any write.
func (r *Recorder) Flush() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.err, r.writer.Flush())
}

// Load merges the histories of all runners of one run. A name that ends in .gz is decompressed.
func Load(paths ...string) (*History, error) {
	parts := make([]History, len(paths))
	readErrors := make([]error, len(paths))
	parallel.RunTasks(len(paths), func(index int) { readErrors[index] = parts[index].readFile(paths[index]) })
	h := new(History)
	for index, path := range paths {
		if err := readErrors[index]; err != nil {
			return nil, fmt.Errorf("read history %s: %w", path, err)
		}
		h.appendHistory(&parts[index])
	}
	if len(h.Runs) != len(paths) {
		return nil, fmt.Errorf("%d files hold %d run events; expected one each", len(paths), len(h.Runs))
	}
	isLoaded := map[int]bool{}
	for index, run := range h.Runs {
		switch {
		case run.FormatVersion != FormatVersion:
			return nil, fmt.Errorf(
				"%s has format_version %d; expected %d",
				paths[index],
				run.FormatVersion,
				FormatVersion,
			)
		case !run.StartTime.Equal(h.Runs[0].StartTime):
			return nil, fmt.Errorf("%s and %s belong to different runs", paths[0], paths[index])
		case isLoaded[run.Runner]:
			return nil, fmt.Errorf("%s repeats the history of runner %d", paths[index], run.Runner)
		}
		isLoaded[run.Runner] = true
	}
	return h, nil
}

func (h *History) appendHistory(other *History) {
	for _, index := range fieldsByName {
		events := reflect.ValueOf(h).Elem().Field(index)
		events.Set(reflect.AppendSlice(events, reflect.ValueOf(other).Elem().Field(index)))
	}
}

func (h *History) readFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	var input io.Reader = bufio.NewReader(file)
	if strings.HasSuffix(path, ".gz") {
		if input, err = gzip.NewReader(input); err != nil {
			return err
		}
	}
	for decoder := json.NewDecoder(input); ; {
		var line map[string]json.RawMessage
		if err := decoder.Decode(&line); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for name, encoded := range line {
			if err := h.appendEvent(name, encoded); err != nil {
				return err
			}
		}
	}
}

func (h *History) appendEvent(name string, encoded []byte) error {
	index, isKnown := fieldsByName[name]
	if !isKnown {
		return fmt.Errorf("unknown event type %q", name)
	}
	events := reflect.ValueOf(h).Elem().Field(index)
	event := reflect.New(events.Type().Elem())
	if err := json.Unmarshal(encoded, event.Interface()); err != nil {
		return fmt.Errorf("decode %s event: %w", name, err)
	}
	events.Set(reflect.Append(events, event.Elem()))
	return nil
}
