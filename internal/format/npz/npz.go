// Package npz writes NumPy archives, and reads the headers of their arrays.
package npz

import (
	"archive/zip"
	"encoding/binary"
	"fmt"
	"io"
	"strings"
)

// Array is one member of an archive.
type Array struct {
	name, elementType string
	shape             []int
	values            any
}

// NewByteArray takes row-major values.
func NewByteArray(name string, values []byte, shape ...int) Array {
	return Array{name, "|u1", shape, values}
}

// NewFloatArray takes row-major values.
func NewFloatArray(name string, values []float32, shape ...int) Array {
	return Array{name, "<f4", shape, values}
}

// Write stores arrays without compression.
func Write(output io.Writer, arrays ...Array) error {
	archive := zip.NewWriter(output)
	for _, array := range arrays {
		entry, err := archive.CreateHeader(&zip.FileHeader{Name: array.name + ".npy"})
		if err == nil {
			_, err = entry.Write(array.encodeHeader())
		}
		if err == nil {
			err = binary.Write(entry, binary.LittleEndian, array.values)
		}
		if err != nil {
			return err
		}
	}
	return archive.Close()
}

func (a Array) encodeHeader() []byte {
	shape := strings.ReplaceAll(strings.Trim(fmt.Sprint(a.shape), "[]"), " ", ", ")
	if len(a.shape) == 1 {
		shape += ","
	}
	// The padding aligns the content to 128 bytes.
	dictionary := fmt.Sprintf("%-117s\n",
		fmt.Sprintf("{'descr': '%s', 'fortran_order': False, 'shape': (%s), }", a.elementType, shape))
	prefix := binary.LittleEndian.AppendUint16([]byte(signature+"\x01\x00"), uint16(len(dictionary)))
	return append(prefix, dictionary...)
}
