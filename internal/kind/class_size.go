package kind

import "cirrus.example/cirrus/internal/format/schema"

// ClassDropper is a Trainer whose generator leaves out a class that is within its privacy noise.
type ClassDropper interface {
	// ComputeMinClassSize returns the number of rows that keep a class in most fits with the budget rho. It grows
	// with largestRowCount, the size of the largest class.
	ComputeMinClassSize(tableSchema *schema.Schema, largestRowCount, rho float64) float64
}
