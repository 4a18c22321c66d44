//go:build !purego

package signature

import (
	"encoding/binary"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"golang.org/x/sys/cpu"
)

const (
	laneCount = 8
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
)

// packedElement is a field element whose limb i has the weight 2^(51*i), and is below 2^52.
type packedElement = [limbCount]uint64

// packedPoint holds the extended coordinates X, Y, Z and T of a point, for which T*Z = X*Y.
type packedPoint = [4]packedElement

// The indexes of the coordinates.
const (
	coordinateX = iota
	coordinateY
	coordinateZ
	coordinateT
)

// elementVector is indexed by limb and lane, and pointVector first by coordinate.
type (
	elementVector = [limbCount][laneCount]uint64
	pointVector   [4]elementVector
)

var hasVectorKernels = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA

// doubledD holds twice the curve's constant d = -121665/121666 in every lane.
var doubledD = computeDoubledD()

func init() {
	if hasVectorKernels {
		verifyWithTables = newVerifier(packPoints, sumTermsVectorized).verifySignatures
	} else if hasWordKernel {
		verifyWithTables = newVerifier(convertToWords, sumTermsInWords).verifySignatures
	}
}

func computeDoubledD() (vector elementVector) {
	for limb, value := range packElement(doubledDElement) {
		for lane := range laneCount {
			vector[limb][lane] = value
		}
	}
	return vector
}

func packElement(element *field.Element) (packed packedElement) {
	var encoded [pointSize + 8]byte
	copy(encoded[:], element.Bytes())
	for limb := range packed {
		offset := limb * limbBits
		packed[limb] = binary.LittleEndian.Uint64(encoded[offset/8:]) >> (offset % 8) & limbMask
	}
	return packed
}

func unpackElement(packed packedElement) (*field.Element, error) {
	var encoded [2 * pointSize]byte
	var carry uint64
	for limb, value := range packed {
		value += carry
		if limb < limbCount-1 {
			carry = value >> limbBits
			value &= limbMask
		}
		word := encoded[limb*limbBits/8:]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|value<<(limb*limbBits%8))
	}
	return new(field.Element).SetWideBytes(encoded[:])
}

func packPoint(point *edwards25519.Point) packedPoint {
	x, y, z, t := point.ExtendedCoordinates()
	return packedPoint{packElement(x), packElement(y), packElement(z), packElement(t)}
}

func packPoints(points []*edwards25519.Point) []packedPoint {
	packed := make([]packedPoint, len(points))
	for index, point := range points {
		packed[index] = packPoint(point)
	}
	return packed
}

// unpackPoint fails unless the coordinates are those of a point on the curve.
func unpackPoint(packed *packedPoint) (_ *edwards25519.Point, err error) {
	var coordinates [4]*field.Element
	for index := range coordinates {
		if coordinates[index], err = unpackElement(packed[index]); err != nil {
			return nil, err
		}
	}
	return new(
		edwards25519.Point,
	).SetExtendedCoordinates(
		coordinates[0],
		coordinates[1],
		coordinates[2],
		coordinates[3],
	)
}

func (v *pointVector) setLane(lane int, value term[packedPoint]) {
	copyElement(&v[coordinateX], lane, &value.point[coordinateX], value.signMask)
	copyElement(&v[coordinateY], lane, &value.point[coordinateY], 0)
	copyElement(&v[coordinateZ], lane, &value.point[coordinateZ], 0)
	copyElement(&v[coordinateT], lane, &value.point[coordinateT], value.signMask)
}

// copyElement subtracts source from twice the prime if signMask has all bits set. That needs the limbs of
// packElement. It has no branch, because signs are random: x ^ signMask is -x - 1.
func copyElement(target *elementVector, lane int, source *packedElement, signMask uint64) {
	lowBias := (2*(1<<limbBits-19) + 1) & signMask
	bias := (2*limbMask + 1) & signMask
	target[0][lane] = lowBias + (source[0] ^ signMask)
	target[1][lane] = bias + (source[1] ^ signMask)
	target[2][lane] = bias + (source[2] ^ signMask)
	target[3][lane] = bias + (source[3] ^ signMask)
	target[4][lane] = bias + (source[4] ^ signMask)
}

func (v *pointVector) getLane(lane int) (point packedPoint) {
	for coordinate := range v {
		for limb := range limbCount {
			point[coordinate][limb] = v[coordinate][limb][lane]
		}
	}
	return point
}

// addPoints adds other to v, with the formula of Hisil, Wong, Carter and Dawson for a = -1. On this curve
// it holds for every pair of points.
func (v *pointVector) addPoints(other *pointVector) {
	var a, b, c, d, e, f, g, h elementVector
	subtractElements(&a, &v[coordinateY], &v[coordinateX])
	subtractElements(&e, &other[coordinateY], &other[coordinateX])
	addElements(&b, &v[coordinateY], &v[coordinateX])
	addElements(&f, &other[coordinateY], &other[coordinateX])
	multiplyElements(&c, &other[coordinateT], &doubledD)
	multiplyElements(&d, &v[coordinateZ], &other[coordinateZ])
	multiplyElements(&a, &a, &e)
	multiplyElements(&b, &b, &f)
	multiplyElements(&c, &c, &v[coordinateT])
	addElements(&d, &d, &d)
	subtractElements(&e, &b, &a)
	addElements(&h, &b, &a)
	subtractElements(&f, &d, &c)
	addElements(&g, &d, &c)
	multiplyElements(&v[coordinateT], &e, &h)
	multiplyElements(&v[coordinateX], &e, &f)
	multiplyElements(&v[coordinateY], &g, &h)
	multiplyElements(&v[coordinateZ], &f, &g)
}

func sumTermsVectorized(terms [termCount]term[packedPoint]) (*edwards25519.Point, error) {
	// The tables of a large alliance do not fit into the processor's cache.
	for _, value := range terms {
		prefetchPoint(value.point)
	}
	// Holding all terms would take 15 KiB of the stack of each goroutine that reads scores.
	var sum, addend pointVector
	for lane, value := range terms[:laneCount] {
		sum.setLane(lane, value)
	}
	for start := laneCount; start < termCount; start += laneCount {
		for lane, value := range terms[start:][:laneCount] {
			addend.setLane(lane, value)
		}
		sum.addPoints(&addend)
	}
	for width := laneCount / 2; width > 0; width /= 2 {
		for lane := range width {
			point := sum.getLane(width + lane)
			addend.setLane(lane, term[packedPoint]{point: &point})
		}
		sum.addPoints(&addend)
	}
	point := sum.getLane(0)
	return unpackPoint(&point)
}
