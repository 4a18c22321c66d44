// Package generator defines the differentially private generator of any kind of table.
package generator

import (
	"cirrus.example/cirrus/internal/format/batch"
)

// Generator draws synthetic rows, at no further cost in privacy. It is safe for concurrent use.
type Generator interface {
	// Sample draws rowCount independent rows. Equal arguments give equal rows.
	Sample(seed [32]byte, rowCount int) *batch.Batch
	// Marshal returns the encoding that kind.LoadGenerator reads.
	Marshal() []byte
}
