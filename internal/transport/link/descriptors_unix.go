//go:build unix

package link

import "syscall"

// getDescriptorLimit reads the limit each time, because prlimit can change it.
func getDescriptorLimit() int {
	limit := syscall.Rlimit{Cur: maxDescriptorCount}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return int(min(limit.Cur, maxDescriptorCount))
}
