package audit

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"iter"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

const chunkSize = 128 << 10

// chunk holds the lines of consecutive events, which one goroutine parses.
type chunk struct {
	firstIndex uint64
	lines      [][]byte
}

// parsedEvent is an event with the binary encoding that the trail's hash covers.
type parsedEvent struct {
	*protocol.Event
	encoding []byte
}

func readChunks(scanner *bufio.Scanner, firstIndex uint64) iter.Seq[chunk] {
	return func(yield func(chunk) bool) {
		current := chunk{firstIndex: firstIndex}
		size := 0
		for scanner.Scan() {
			current.lines = append(current.lines, bytes.Clone(scanner.Bytes()))
			size += len(scanner.Bytes()) + 1
			if size < chunkSize {
				continue
			}
			if !yield(current) {
				return
			}
			current = chunk{firstIndex: current.firstIndex + uint64(len(current.lines))}
			size = 0
		}
		yield(current)
	}
}

// parseChunk returns the events before the first invalid line, and that line's error.
func parseChunk(input chunk) ([]parsedEvent, error) {
	events := make([]parsedEvent, 0, len(input.lines))
	for offset, line := range input.lines {
		event, err := parseEvent(line, input.firstIndex+uint64(offset))
		if err != nil {
			return events, err
		}
		events = append(events, parsedEvent{event, codec.Marshal(event)})
	}
	return events, nil
}

// parseEvent admits only the exported spelling. An unknown or repeated key would escape the
// trail's hash, yet mislead a person or a script that reads the file.
func parseEvent(line []byte, index uint64) (*protocol.Event, error) {
	event := new(protocol.Event)
	if err := json.Unmarshal(line, event); err != nil {
		return nil, fmt.Errorf("the line is truncated or damaged: %w", err)
	}
	if !isCanonical(event, line) {
		return nil, errors.New("the line was edited or reformatted")
	}
	if event.Index != index {
		return nil, fmt.Errorf("the line has index %d; events were removed, added or reordered", event.Index)
	}
	return event, nil
}

func isCanonical(value any, line []byte) bool {
	canonical, err := json.Marshal(value)
	return err == nil && bytes.Equal(canonical, line)
}
