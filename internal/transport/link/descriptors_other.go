//go:build !unix

package link

func getDescriptorLimit() int { return maxDescriptorCount }
