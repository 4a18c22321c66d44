//go:build !linux

package directio

import "os"

func setDirectIO(*os.File, bool) {}
