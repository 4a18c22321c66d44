package localcluster

import "syscall"

// BindToParent makes the kernel kill the child if its parent dies without stopping it.
func BindToParent(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }
