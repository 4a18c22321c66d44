package codec

import (
	"encoding/binary"
	"math"
	"unicode/utf8"

	"github.com/x448/float16"
)

// Scanner decodes what Marshal writes without reflection, for the few types that dominate a profile. After any other
// input, IsComplete is false, and the caller must use Unmarshal, which decides whether that input is valid.
type Scanner struct {
	rest      []byte
	hasFailed bool
}

// NewScanner returns a scanner at the start of data.
func NewScanner(data []byte) Scanner { return Scanner{rest: data} }

// IsComplete reports that every read has succeeded, and that no input remains.
func (s *Scanner) IsComplete() bool { return !s.hasFailed && len(s.rest) == 0 }

// takeBytes returns nil after a failure.
func (s *Scanner) takeBytes(size int) (taken []byte) {
	if s.hasFailed = s.hasFailed || size > len(s.rest); !s.hasFailed {
		taken, s.rest = s.rest[:size], s.rest[size:]
	}
	return taken
}

// readLength returns a length below 256.
func (s *Scanner) readLength(majorType byte) int {
	if head := s.takeBytes(1); len(head) == 1 && head[0]^majorType < 24 {
		return int(head[0] ^ majorType)
	} else if argument := s.takeBytes(1); len(argument) == 1 && head[0] == majorType|24 {
		return int(argument[0])
	}
	s.hasFailed = true
	return 0
}

// ReadArrayHead returns the number of elements.
func (s *Scanner) ReadArrayHead() int { return s.readLength(arrayType) }

// ReadBytes returns a part of the input.
func (s *Scanner) ReadBytes() []byte { return s.takeBytes(s.readLength(bytesType)) }

// ReadText returns a text string.
func (s *Scanner) ReadText() string {
	text := s.takeBytes(s.readLength(textType))
	s.hasFailed = s.hasFailed || !utf8.Valid(text)
	return string(text)
}

// ReadFloat returns a floating-point number of any precision.
func (s *Scanner) ReadFloat() float64 {
	start := s.rest
	switch {
	case len(start) >= 9 && start[0] == float64Head:
		s.rest = start[9:]
		return math.Float64frombits(binary.BigEndian.Uint64(start[1:]))
	case len(start) >= 5 && start[0] == float32Head:
		s.rest = start[5:]
		return float64(math.Float32frombits(binary.BigEndian.Uint32(start[1:])))
	case len(start) >= 3 && start[0] == float16Head:
		s.rest = start[3:]
		return float64(float16.Frombits(binary.BigEndian.Uint16(start[1:])).Float32())
	}
	s.hasFailed = true
	return 0
}
