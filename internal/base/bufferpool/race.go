//go:build race

package bufferpool

// overwriteReturned makes a use after Put a data race, and a reliance on a cleared buffer an error.
func overwriteReturned(buffer []byte) {
	buffer[0] = 0xa5
	for size := 1; size < len(buffer); size *= 2 {
		copy(buffer[size:], buffer[:size])
	}
}
