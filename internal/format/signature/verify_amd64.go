//go:build !purego

package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/cpu"
)

const (
	pointSize  = 32
	scalarBits = 256
	// The table of a key has 80 KiB, and that of the base point 640 KiB.
	keyDigitBits, baseDigitBits = 4, 8
	keyTermCount                = scalarBits / keyDigitBits
	termCount                   = keyTermCount + scalarBits/baseDigitBits
	cachedKeyCount              = 4096
)

var hasVectorKernels = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA

// keyTables holds the multiples of each negated key. The constructor fails only for a size below 1.
var keyTables, _ = lru.New[[ed25519.PublicKeySize]byte, *multipleTable](cachedKeyCount)

var getBaseTable = sync.OnceValue(func() *multipleTable {
	return newMultipleTable(edwards25519.NewGeneratorPoint(), baseDigitBits)
})

// verifyWithTables checks that response * base - challenge * key has the encoding of the commitment.
func verifyWithTables(key, message, signature []byte) bool {
	commitment := signature[:pointSize]
	response, err := edwards25519.NewScalar().SetCanonicalBytes(signature[pointSize:])
	if err != nil {
		return false
	}
	keyTable, err := loadKeyTable(key)
	if err != nil {
		return false
	}
	hash := sha512.Sum512(slices.Concat(commitment, key, message))
	challenge, err := edwards25519.NewScalar().SetUniformBytes(hash[:])
	if err != nil {
		return false
	}
	var terms [termCount]term
	keyTable.selectTerms(terms[:keyTermCount], challenge)
	getBaseTable().selectTerms(terms[keyTermCount:], response)
	expected, err := sumTerms(&terms)
	return err == nil && bytes.Equal(commitment, expected.Bytes())
}

func loadKeyTable(key []byte) (*multipleTable, error) {
	if table, isCached := keyTables.Get([ed25519.PublicKeySize]byte(key)); isCached {
		return table, nil
	}
	point, err := new(edwards25519.Point).SetBytes(key)
	if err != nil {
		return nil, err
	}
	table := newMultipleTable(point.Negate(point), keyDigitBits)
	keyTables.Add([ed25519.PublicKeySize]byte(key), table)
	return table, nil
}

// multipleTable turns the multiplication of a fixed point into a sum, with one term for each signed digit.
type multipleTable struct {
	digitBits int
	// rows[r][m-1] is the point times m * 2^(r * digitBits).
	rows [][]packedPoint
}

// newMultipleTable requires that digitBits divides 8.
func newMultipleTable(point *edwards25519.Point, digitBits int) *multipleTable {
	table := &multipleTable{digitBits: digitBits}
	rowPoint := new(edwards25519.Point).Set(point)
	for range scalarBits / digitBits {
		row := make([]packedPoint, 1<<(digitBits-1))
		multiple := edwards25519.NewIdentityPoint()
		for index := range row {
			row[index] = packPoint(multiple.Add(multiple, rowPoint))
		}
		table.rows = append(table.rows, row)
		rowPoint.Double(multiple)
	}
	return table
}

// selectTerms sets one term for each row. A digit above half the radix becomes negative, and carries. A scalar
// is below 2^253, so its last digit does not.
func (t *multipleTable) selectTerms(terms []term, scalar *edwards25519.Scalar) {
	encoded := scalar.Bytes()
	radix := 1 << t.digitBits
	carry := 0
	for index, row := range t.rows {
		offset := index * t.digitBits
		digit := int(encoded[offset/8]>>(offset%8))&(radix-1) + carry
		carry = (digit + radix/2 - 1) >> t.digitBits
		digit -= carry * radix
		terms[index] = term{point: &identity, signMask: uint64(-carry)}
		if digit != 0 {
			terms[index].point = &row[max(digit, -digit)-1]
		}
	}
}
