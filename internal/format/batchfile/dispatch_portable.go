//go:build !amd64 || purego

package batchfile

var (
	removeMissing = removeMissingPortable
	insertMissing = insertMissingPortable
	encodeGroups  = encodeGroupsPortable
	packGroups    = packGroupsPortable
	unpackGroups  = unpackGroupsPortable
)
