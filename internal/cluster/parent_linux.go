package cluster

import "syscall"

// bindToParent makes the kernel kill the child if its parent dies without stopping it.
func bindToParent(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGKILL }
