//go:build unix && !linux

package localcluster

import "syscall"

// BindToParent keeps the child in its parent's process group, since only Linux has a
// parent-death signal.
func BindToParent(attributes *syscall.SysProcAttr) { attributes.Setsid = false }
