package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	pointSize  = 32
	scalarBits = 256
	// The table of a key has up to 80 KiB, and that of the base point 640 KiB.
	keyDigitBits, baseDigitBits = 4, 8
	keyTermCount                = scalarBits / keyDigitBits
	termCount                   = keyTermCount + scalarBits/baseDigitBits
	cachedKeyCount              = 4096
)

// term is a point or its negation.
type term[Point any] struct {
	point *Point
	// signMask has all bits set for the negation.
	signMask uint64
}

// verifier keeps its tables in the representation of points that sumTerms takes.
type verifier[Point any] struct {
	convertPoints func([]*edwards25519.Point) []Point
	sumTerms      func([termCount]term[Point]) (*edwards25519.Point, error)
	getBaseTable  func() *multipleTable[Point]
	// keyTables holds the multiples of each negated key.
	keyTables *lru.Cache[[ed25519.PublicKeySize]byte, *multipleTable[Point]]
}

func newVerifier[Point any](
	convertPoints func([]*edwards25519.Point) []Point,
	sumTerms func([termCount]term[Point]) (*edwards25519.Point, error),
) *verifier[Point] {
	v := &verifier[Point]{convertPoints: convertPoints, sumTerms: sumTerms}
	v.getBaseTable = sync.OnceValue(func() *multipleTable[Point] {
		return v.buildTable(edwards25519.NewGeneratorPoint(), baseDigitBits)
	})
	// The constructor fails only for a size below 1.
	v.keyTables, _ = lru.New[[ed25519.PublicKeySize]byte, *multipleTable[Point]](cachedKeyCount)
	return v
}

// verifySignatures checks for each input that response * base - challenge * key has the encoding of the commitment.
func (v *verifier[Point]) verifySignatures(inputs []Input) []bool {
	points, inputIndexes := make([]*edwards25519.Point, 0, len(inputs)), make([]int, 0, len(inputs))
	for index := range inputs {
		if point, err := v.computeCommitment(&inputs[index]); err == nil {
			points, inputIndexes = append(points, point), append(inputIndexes, index)
		}
	}
	results := make([]bool, len(inputs))
	xs, ys := normalizePoints(points)
	var zero field.Element
	for pointIndex, index := range inputIndexes {
		x, y := &xs[pointIndex], &ys[pointIndex]
		encoded := y.Bytes()
		encoded[pointSize-1] |= byte(x.IsNegative() << 7)
		// Only an arithmetic bug gives (0, 0), which is not on the curve.
		results[index] = bytes.Equal(inputs[index].Signature[:pointSize], encoded) && x.Equal(&zero)&y.Equal(&zero) == 0
	}
	return results
}

var errInvalidSize = errors.New("the key or the signature has an invalid size")

func (v *verifier[Point]) computeCommitment(input *Input) (*edwards25519.Point, error) {
	if !input.hasValidSizes() {
		return nil, errInvalidSize
	}
	response, err := edwards25519.NewScalar().SetCanonicalBytes(input.Signature[pointSize:])
	if err != nil {
		return nil, err
	}
	keyTable, err := v.loadKeyTable(input.Key)
	if err != nil {
		return nil, err
	}
	hash := sha512.Sum512(slices.Concat(input.Signature[:pointSize], input.Key, input.Message))
	challenge, err := edwards25519.NewScalar().SetUniformBytes(hash[:])
	if err != nil {
		return nil, err
	}
	var terms [termCount]term[Point]
	keyTable.selectTerms(terms[:keyTermCount], challenge)
	v.getBaseTable().selectTerms(terms[keyTermCount:], response)
	return v.sumTerms(terms)
}

func (v *verifier[Point]) loadKeyTable(key []byte) (*multipleTable[Point], error) {
	if table, isCached := v.keyTables.Get([ed25519.PublicKeySize]byte(key)); isCached {
		return table, nil
	}
	point, err := new(edwards25519.Point).SetBytes(key)
	if err != nil {
		return nil, err
	}
	table := v.buildTable(point.Negate(point), keyDigitBits)
	v.keyTables.Add([ed25519.PublicKeySize]byte(key), table)
	return table, nil
}

// multipleTable turns the multiplication of a fixed point into a sum, with one term for each signed digit.
type multipleTable[Point any] struct {
	identity  Point
	digitBits int
	// multiples[r*2^(digitBits-1) + m-1] is the point times m * 2^(r * digitBits).
	multiples []Point
}

// buildTable requires that digitBits divides 8.
func (v *verifier[Point]) buildTable(point *edwards25519.Point, digitBits int) *multipleTable[Point] {
	rowLength := 1 << (digitBits - 1)
	points := []*edwards25519.Point{edwards25519.NewIdentityPoint()}
	rowPoint := new(edwards25519.Point).Set(point)
	for range scalarBits / digitBits {
		multiple := points[0]
		for range rowLength {
			multiple = new(edwards25519.Point).Add(multiple, rowPoint)
			points = append(points, multiple)
		}
		rowPoint.Double(multiple)
	}
	converted := v.convertPoints(points)
	return &multipleTable[Point]{converted[0], digitBits, converted[1:]}
}

// selectTerms sets one term for each digit. A digit above half the radix becomes negative, and carries. A scalar
// is below 2^253, so its last digit does not.
func (t *multipleTable[Point]) selectTerms(terms []term[Point], scalar *edwards25519.Scalar) {
	encoded := scalar.Bytes()
	radix := 1 << t.digitBits
	carry := 0
	for index := range terms {
		offset := index * t.digitBits
		digit := int(encoded[offset/8]>>(offset%8))&(radix-1) + carry
		carry = (digit + radix/2 - 1) >> t.digitBits
		digit -= carry * radix
		terms[index] = term[Point]{point: &t.identity, signMask: uint64(-carry)}
		if digit != 0 {
			terms[index].point = &t.multiples[index*radix/2+max(digit, -digit)-1]
		}
	}
}
