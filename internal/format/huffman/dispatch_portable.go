//go:build !amd64 || purego

package huffman

var encodeGroups = encodeGroupsPortable
