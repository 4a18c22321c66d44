//go:build !amd64 || purego

package batchfile

var (
	removeMissing = removeMissingPortable
	insertMissing = insertMissingPortable
	packGroups    = packGroupsPortable
	unpackGroups  = unpackGroupsPortable
)
