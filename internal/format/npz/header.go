package npz

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
)

const (
	signature = "\x93NUMPY"
	// maxHeaderSize bounds the dictionary at the start of an .npy entry.
	maxHeaderSize = 1 << 16
)

var (
	dataTypePattern = regexp.MustCompile(`'descr': *'([<>|=])(b1|[iu][1248]|f[48]|[SU]\d{1,3})'`)
	shapePattern    = regexp.MustCompile(`'shape': *\((\d{1,12}),([\d, ]*)\)`)
)

// Header describes an .npy entry.
type Header struct {
	// DataType is NumPy's code without the byte order, such as u1, and Kind is its letter.
	DataType                    string
	Kind                        byte
	IsBigEndian, IsFortranOrder bool
	// ElementSize is in bytes.
	ElementSize int
	// RowCount is the length of the first axis, and ItemShape those of the others, as in "28,28".
	RowCount  int
	ItemShape string
}

// ReadHeader leaves reader at the first element. Its error is a predicate of the array, such as "has no valid header".
func ReadHeader(reader io.Reader) (Header, error) {
	dictionary, err := readDictionary(reader)
	if err != nil {
		return Header{}, fmt.Errorf("has no valid .npy header: %w", err)
	}
	dataType := dataTypePattern.FindStringSubmatch(dictionary)
	shape := shapePattern.FindStringSubmatch(dictionary)
	if dataType == nil || shape == nil {
		return Header{}, errors.New("is not an array of numbers or strings; convert Python objects with astype(str)")
	}
	header := Header{
		DataType: dataType[2], Kind: dataType[2][0],
		IsBigEndian: dataType[1] == ">", IsFortranOrder: strings.Contains(dictionary, "True"),
		ItemShape: strings.TrimSuffix(strings.ReplaceAll(shape[2], " ", ""), ","),
	}
	header.RowCount, _ = strconv.Atoi(shape[1]) // The patterns admit only short runs of digits.
	header.ElementSize, _ = strconv.Atoi(dataType[2][1:])
	if header.Kind == 'U' {
		header.ElementSize *= 4 // UTF-32.
	}
	return header, nil
}

func readDictionary(reader io.Reader) (string, error) {
	var prefix [8]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil || string(prefix[:6]) != signature {
		return "", errors.New("wrong signature")
	}
	var size [4]byte
	sizeField := size[:]
	if majorVersion := prefix[6]; majorVersion == 1 {
		sizeField = size[:2]
	}
	_, err := io.ReadFull(reader, sizeField)
	if err != nil || binary.LittleEndian.Uint32(size[:]) > maxHeaderSize {
		return "", errors.New("wrong size")
	}
	header := make([]byte, binary.LittleEndian.Uint32(size[:]))
	_, err = io.ReadFull(reader, header)
	return string(header), err
}
