//go:build !amd64 || purego

package signature

const hasVectorKernels = false

func verifyWithTables(_, _, _ []byte) bool { return false }
