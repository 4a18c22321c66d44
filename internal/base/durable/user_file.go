package durable

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// WriteUserFile is WriteFile for a command's output that holds no secret. The umask sets its permissions.
func WriteUserFile(path string, data []byte) error {
	temporaryPath := filepath.Join(filepath.Dir(path), fmt.Sprint(temporaryPrefix, rand.Uint64()))
	file, err := os.OpenFile(temporaryPath, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o666)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return commitStaged(stageFile(file, path, err))
}

// MakeUserDirectory is MakeDirectory with the permissions that the umask allows.
func MakeUserDirectory(path string) error { return makeDirectory(path, 0o777) }
