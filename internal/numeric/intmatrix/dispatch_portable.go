//go:build !amd64 || purego

package intmatrix

var (
	addPanel   = addPanelPortable
	interleave = interleavePortable
)
