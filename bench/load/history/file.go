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

// Load merges the histories of all runners and hosts of one run. A name that ends in .gz is decompressed.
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
	if len(h.Runs) == 0 {
		return nil, fmt.Errorf("%d files hold no run event; expected the history of a runner", len(paths))
	}
	isLoaded := map[string]bool{}
	for index, part := range parts {
		if count := len(part.Runs) + len(part.Hosts); count != 1 {
			return nil, fmt.Errorf("%s holds %d run or host events; expected 1", paths[index], count)
		}
		run, machine := part.describeOrigin()
		switch {
		case run.FormatVersion != FormatVersion:
			return nil, fmt.Errorf(
				"%s has format_version %d; expected %d",
				paths[index],
				run.FormatVersion,
				FormatVersion,
			)
		case !run.StartTime.Equal(h.Runs[0].StartTime):
			return nil, fmt.Errorf("%s and the first runner's history belong to different runs", paths[index])
		case isLoaded[machine]:
			return nil, fmt.Errorf("%s repeats the history of %s", paths[index], machine)
		}
		isLoaded[machine] = true
	}
	return h, nil
}

// describeOrigin requires a history with one run or host event.
func (h *History) describeOrigin() (run Run, machine string) {
	if len(h.Hosts) > 0 {
		return Run{FormatVersion: FormatVersion, StartTime: h.Hosts[0].StartTime}, h.Hosts[0].Node
	}
	return h.Runs[0], FormatRunnerName(h.Runs[0].Runner)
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
