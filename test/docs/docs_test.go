// Package docs checks that everything which the Markdown pages refer to exists.
package docs

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	repository = os.DirFS("../..")

	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern  = regexp.MustCompile("`[^`]+`")
	linkPattern      = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern   = regexp.MustCompile(`(?m)^#+ +(.+)$`)
	// GitHub removes these characters from a heading to derive its anchor.
	punctuationPattern = regexp.MustCompile(`[^\p{L}\p{N} _-]`)

	makeCommandPattern = regexp.MustCompile("(?m)(?:`|^ *)make[ \n]([a-z][a-z0-9-]*)")
	makeRulePattern    = regexp.MustCompile(`(?m)^([a-z][a-z0-9-]*):`)
	testNamePattern    = regexp.MustCompile("`((?:Test|Benchmark)[A-Z]\\w*|test_\\w+)`")
	functionPattern    = regexp.MustCompile(`(?m)^(?:func|def) (\w+)`)
	sourcePathPattern  = regexp.MustCompile(
		"`((?:bench|clients?|cmd|deploy|internal|make|test|tools|workloads)/[\\w./-]+)`")
)

func readText(t *testing.T, files fs.FS, name string) string {
	t.Helper()
	content, err := fs.ReadFile(files, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func listFiles(t *testing.T, patterns ...string) []string {
	t.Helper()
	var names []string
	for _, pattern := range patterns {
		matches, err := fs.Glob(repository, pattern)
		if err != nil || len(matches) == 0 {
			t.Fatalf("pattern %q matches no file (error: %v)", pattern, err)
		}
		names = append(names, matches...)
	}
	return names
}

// listManualPages omits the changelog and the journal, which also name code that no longer exists.
func listManualPages(t *testing.T) []string {
	return listFiles(t, "README.md", "docs/*/*.md")
}

// findCaptures returns the first group of each match of pattern in text.
func findCaptures(pattern *regexp.Regexp, text string) []string {
	var captures []string
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		captures = append(captures, match[1])
	}
	return captures
}

func listLinks(text string) []string {
	prose := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(text, ""), "")
	return findCaptures(linkPattern, prose)
}

func listAnchors(text string) []string {
	var anchors []string
	counts := map[string]int{}
	for _, heading := range findCaptures(headingPattern, codeBlockPattern.ReplaceAllString(text, "")) {
		words := punctuationPattern.ReplaceAllString(linkPattern.ReplaceAllString(heading, ""), "")
		anchor := strings.ReplaceAll(strings.ToLower(words), " ", "-")
		counts[anchor]++
		if counts[anchor] > 1 {
			anchor = fmt.Sprintf("%s-%d", anchor, counts[anchor]-1)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}

// findBrokenLinks returns the relative links of page whose file or anchor is not in files.
func findBrokenLinks(t *testing.T, files fs.FS, page string) []string {
	t.Helper()
	var brokenLinks []string
	for _, link := range listLinks(readText(t, files, page)) {
		if strings.Contains(link, "://") {
			continue
		}
		relativePath, anchor, hasAnchor := strings.Cut(link, "#")
		target := page
		if relativePath != "" {
			target = path.Join(path.Dir(page), relativePath)
		}
		info, err := fs.Stat(files, target)
		isResolved := err == nil
		if isResolved && hasAnchor {
			isResolved = !info.IsDir() && slices.Contains(listAnchors(readText(t, files, target)), anchor)
		}
		if !isResolved {
			brokenLinks = append(brokenLinks, link)
		}
	}
	return brokenLinks
}

func TestBrokenLinksAreFound(t *testing.T) {
	files := fstest.MapFS{
		"README.md": {Data: []byte("# A node's `data`\n## Limits\n## Limits\n```sh\n# Comment\n```\n")},
		"docs/page.md": {Data: []byte("# Page\n[a](../README.md#a-nodes-data) [b](../README.md#limits-1) [c](#page)\n" +
			"[d](../docs) [e](https://example.com) `f[0](x)`\n" +
			"[g](README.md) [h](../README.md#comment) [i](#limits)\n")},
	}
	expected := []string{"README.md", "../README.md#comment", "#limits"}
	actual := findBrokenLinks(t, files, "docs/page.md")
	if !slices.Equal(actual, expected) {
		t.Errorf("broken links are %q; expected %q", actual, expected)
	}
}

func TestLinksResolve(t *testing.T) {
	for _, page := range listFiles(t, "*.md", "docs/*/*.md", "journal/*.md", "journal/bugs/*/*.md") {
		for _, link := range findBrokenLinks(t, repository, page) {
			t.Errorf("%s links to %s, which does not exist", page, link)
		}
	}
}

func TestJournalIndexListsEveryEntry(t *testing.T) {
	for _, entry := range listFiles(t, "journal/*.md", "journal/bugs/*/*.md") {
		index := path.Join(path.Dir(entry), "README.md")
		if entry != index && !slices.Contains(listLinks(readText(t, repository, index)), path.Base(entry)) {
			t.Errorf("%s has no link to %s; add a line for it", index, entry)
		}
	}
}

// checkCitations reports each name that pattern captures in the manual and isDefined refuses.
func checkCitations(t *testing.T, pattern *regexp.Regexp, isDefined func(name string) bool) {
	t.Helper()
	citationCount := 0
	for _, page := range listManualPages(t) {
		for _, name := range findCaptures(pattern, readText(t, repository, page)) {
			citationCount++
			if !isDefined(name) {
				t.Errorf("%s cites %s, which does not exist", page, name)
			}
		}
	}
	if citationCount == 0 {
		t.Errorf("pattern %s matches nothing in the manual", pattern)
	}
}

func TestCitedMakeTargetsExist(t *testing.T) {
	var targets []string
	for _, name := range listFiles(t, "Makefile", "make/*.mk") {
		targets = append(targets, findCaptures(makeRulePattern, readText(t, repository, name))...)
	}
	checkCitations(t, makeCommandPattern, func(name string) bool { return slices.Contains(targets, name) })
}

func TestCitedSourcePathsExist(t *testing.T) {
	checkCitations(t, sourcePathPattern, func(name string) bool {
		_, err := fs.Stat(repository, path.Clean(name))
		return err == nil
	})
}

func TestCitedTestsExist(t *testing.T) {
	var functions []string
	collectFunctions := func(name string, _ fs.DirEntry, err error) error {
		isTestFile := strings.HasSuffix(name, "_test.go") ||
			(strings.Contains(name, "/test_") && path.Ext(name) == ".py")
		if err == nil && isTestFile {
			functions = append(functions, findCaptures(functionPattern, readText(t, repository, name))...)
		}
		return err
	}
	for _, directory := range []string{"bench", "client", "clients/python/tests", "cmd", "internal", "test", "tools"} {
		err := fs.WalkDir(repository, directory, collectFunctions)
		if err != nil {
			t.Fatal(err)
		}
	}
	checkCitations(t, testNamePattern, func(name string) bool { return slices.Contains(functions, name) })
}
