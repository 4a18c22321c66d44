// Package internal embeds the source code of its subpackages, so that cirrus-bench can key cached
// models by the exact code that it was built from. The cirrus binary does not import it.
package internal

import "embed"

// Sources holds this directory tree.
//
//go:embed *
var Sources embed.FS
