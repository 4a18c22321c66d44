package screen

// Cluster version 6 changed some tabular statistics; see journal/bugs/screening/honest-batches-rejected.md. References
// and inspectors compute the new ones unless they are told otherwise. Summaries are the same under both rules.

// VersionedReference is a Reference whose statistics differ below cluster version 6.
type VersionedReference interface {
	// SelectVersion5Rules returns a copy that computes the statistics of cluster version 5.
	SelectVersion5Rules() Reference
}

// SelectRules returns reference under the rules of cluster version 5 if hasVersion5Rules is set.
func SelectRules(reference Reference, hasVersion5Rules bool) Reference {
	if versioned, isVersioned := reference.(VersionedReference); isVersioned && hasVersion5Rules {
		return versioned.SelectVersion5Rules()
	}
	return reference
}

// VersionedInspector is an Inspector whose statistics differ below cluster version 6.
type VersionedInspector interface {
	// SetVersion5Rules selects the rules of later calls, and keeps the window.
	SetVersion5Rules(hasVersion5Rules bool)
}

// SetRules selects the rules of inspector, if it has several.
func SetRules(inspector Inspector, hasVersion5Rules bool) {
	if versioned, isVersioned := inspector.(VersionedInspector); isVersioned {
		versioned.SetVersion5Rules(hasVersion5Rules)
	}
}
