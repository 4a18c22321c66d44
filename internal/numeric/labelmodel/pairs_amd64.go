//go:build !purego

package labelmodel

import "golang.org/x/sys/cpu"

func init() {
	if cpu.X86.HasAVX2 {
		copyGroups = copyGroupsAVX2
		addPanel = addPanelAVX2
	}
}
