package durable

// File is what DropPageCache needs of an open file.
type File interface {
	Sync() error
	Fd() uintptr
}
