//go:build !unix

package rpc

func getDescriptorLimit() int { return maxDescriptorCount }
