//go:build !race

package bufferpool

func overwriteReturned([]byte) {}
