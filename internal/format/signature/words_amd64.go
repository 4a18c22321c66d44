//go:build !purego

package signature

import (
	"encoding/binary"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"golang.org/x/sys/cpu"
)

// wordElement is a field element as any number of four words, the least significant first.
type wordElement = [4]uint64

// wordPoint holds the elements of an affinePoint.
type wordPoint = [3]wordElement

var hasWordKernel = cpu.X86.HasBMI2 && cpu.X86.HasADX

func convertToWords(points []*edwards25519.Point) []wordPoint {
	converted := make([]wordPoint, len(points))
	for index, point := range convertToAffine(points) {
		for coordinate, element := range []*field.Element{&point.sum, &point.difference, &point.product} {
			encoded := element.Bytes()
			for word := range converted[index][coordinate] {
				converted[index][coordinate][word] = binary.LittleEndian.Uint64(encoded[8*word:])
			}
		}
	}
	return converted
}

// sumTermsInWords is sumTermsPortable with 16 products for a multiplication instead of 25.
func sumTermsInWords(terms [termCount]term[wordPoint]) (*edwards25519.Point, error) {
	const prefetchDistance = 16
	for _, value := range terms[:prefetchDistance] {
		prefetchAffinePoint(value.point)
	}
	sum := [4]wordElement{coordinateY: {1}, coordinateZ: {1}}
	for index := range terms {
		prefetchAffinePoint(terms[min(index+prefetchDistance, termCount-1)].point)
		addAffinePoint(&sum, terms[index].point, terms[index].signMask)
	}
	var coordinates [4]field.Element
	for index, element := range sum {
		var encoded [2 * pointSize]byte
		for word, value := range element {
			binary.LittleEndian.PutUint64(encoded[8*word:], value)
		}
		if _, err := coordinates[index].SetWideBytes(encoded[:]); err != nil {
			return nil, err
		}
	}
	return new(
		edwards25519.Point,
	).SetExtendedCoordinates(
		&coordinates[0],
		&coordinates[1],
		&coordinates[2],
		&coordinates[3],
	)
}
