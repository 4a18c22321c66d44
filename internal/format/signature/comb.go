package signature

import "filippo.io/edwards25519"

const (
	scalarBits    = 256
	maxDigitCount = scalarBits / keyDigitBits
)

// combTable multiplies a fixed point by the comb method. A scalar is split into signed digits. Each row
// serves passCount consecutive digits, so more passes trade doublings for a smaller table.
type combTable struct {
	digitBits, passCount int
	// rows[r][m-1] is the point times m * 2^(r * passCount * digitBits).
	rows [][]edwards25519.Point
}

// newCombTable requires that digitBits divides 8, and that passCount divides the number of digits.
func newCombTable(point *edwards25519.Point, digitBits, passCount int) *combTable {
	table := &combTable{digitBits: digitBits, passCount: passCount}
	rowPoint := new(edwards25519.Point).Set(point)
	for range scalarBits / (digitBits * passCount) {
		row := make([]edwards25519.Point, 1<<(digitBits-1))
		row[0].Set(rowPoint)
		for index := 1; index < len(row); index++ {
			row[index].Add(&row[index-1], rowPoint)
		}
		table.rows = append(table.rows, row)
		for range digitBits * passCount {
			rowPoint.Double(rowPoint)
		}
	}
	return table
}

// splitScalar returns digits from -2^(digitBits-1) to 2^(digitBits-1), the least significant first. A scalar
// is below 2^253, so the last digit has no carry.
func (t *combTable) splitScalar(scalar *edwards25519.Scalar) (digits [maxDigitCount]int) {
	encoded := scalar.Bytes()
	radix := 1 << t.digitBits
	carry := 0
	for index := range scalarBits / t.digitBits {
		offset := index * t.digitBits
		digit := int(encoded[offset/8]>>(offset%8))&(radix-1) + carry
		carry = 0
		if digit > radix/2 {
			carry = 1
		}
		digits[index] = digit - carry*radix
	}
	return digits
}

func (t *combTable) multiplyPoint(scalar *edwards25519.Scalar) *edwards25519.Point {
	digits := t.splitScalar(scalar)
	sum := edwards25519.NewIdentityPoint()
	for pass := t.passCount - 1; pass >= 0; pass-- {
		for rowIndex, row := range t.rows {
			if digit := digits[rowIndex*t.passCount+pass]; digit > 0 {
				sum.Add(sum, &row[digit-1])
			} else if digit < 0 {
				sum.Subtract(sum, &row[-digit-1])
			}
		}
		if pass > 0 {
			for range t.digitBits {
				sum.Double(sum)
			}
		}
	}
	return sum
}
