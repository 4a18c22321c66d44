package layoutlog

import (
	"bytes"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// FindStripe returns the layout of a stripe, or nil if it is unknown or was replaced.
func FindStripe(store kv.Reader, stripeDigest digest.Digest) *protocol.Layout {
	if layout := FindLayout(store, stripeDigest); layout != nil && layout.IsStripe() {
		return layout
	}
	return nil
}

// listReplacedStripes returns the stripes that appending layout removes from the log.
func listReplacedStripes(store kv.Reader, layout *protocol.Layout) (stripes []*protocol.Layout) {
	for _, stripeDigest := range layout.Options.ReplacedStripes {
		if stripe := FindStripe(store, stripeDigest); stripe != nil {
			stripes = append(stripes, stripe)
		}
	}
	return stripes
}

// MirrorLayout is AppendLayout for a copy of the log, in which ListLocations finds packed files. It calls
// onReplaced for each layout that leaves the log.
func MirrorLayout(store kv.ReadWriter, layout *protocol.Layout, onReplaced func(protocol.Attempt)) {
	for _, stripe := range listReplacedStripes(store, layout) {
		onReplaced(stripe.Attempt)
	}
	if replaced := AppendLayout(store, layout); replaced != nil {
		onReplaced(replaced.Attempt)
		return
	}
	for _, file := range layout.Options.PackedFiles {
		store.Set(slices.Concat([]byte(packedPrefix), file.FileDigest[:], layout.FileDigest[:]), []byte{})
	}
}

// ListLocations returns the layouts whose shards hold a file: first its own, and then its stripes. An upload that
// was sent to two nodes can be in two of them. It returns none for the digest of a stripe.
func ListLocations(store kv.Reader, fileDigest digest.Digest) (layouts []*protocol.Layout) {
	if layout := FindLayout(store, fileDigest); layout != nil && layout.FindFileIndex(fileDigest) >= 0 {
		layouts = append(layouts, layout)
	}
	prefix := slices.Concat([]byte(packedPrefix), fileDigest[:])
	for key := range store.Scan(prefix, slices.Concat(prefix, bytes.Repeat([]byte{0xff}, len(fileDigest)+1))) {
		if stripe := FindStripe(store, digest.Digest(key[len(prefix):])); stripe != nil {
			layouts = append(layouts, stripe)
		}
	}
	return layouts
}
