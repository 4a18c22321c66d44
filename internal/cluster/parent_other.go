//go:build !linux

package cluster

import "syscall"

// bindToParent keeps the child in its parent's process group, since only Linux has a
// parent-death signal.
func bindToParent(attributes *syscall.SysProcAttr) { attributes.Setsid = false }
