// Package filename keeps a site's name from changing how other tools read a directory of batches.
package filename

import (
	"regexp"
	"slices"
	"strings"
)

// escapeMark occurs in no site's name, and needs no quoting in a URL.
const escapeMark = "~"

// splitKeywords and wordPattern are SPLIT_KEYWORDS and NON_WORDS_CHARS of Hugging Face's datasets.data_files. If one
// file name has such a word, load_dataset omits every file whose name has none.
var (
	splitKeywords = []string{
		"train", "training", "validation", "valid", "dev", "val", "test", "testing", "eval", "evaluation",
	}
	wordPattern = regexp.MustCompile(`[^-._ 0-9]+`)
)

// EscapeSite appends a tilde to each word of site that names a split.
func EscapeSite(site string) string {
	return wordPattern.ReplaceAllStringFunc(site, func(word string) string {
		if slices.Contains(splitKeywords, strings.ToLower(word)) {
			return word + escapeMark
		}
		return word
	})
}

// Unescape returns the name that a file had before release 0.8.0.
func Unescape(fileName string) string { return strings.ReplaceAll(fileName, escapeMark, "") }
