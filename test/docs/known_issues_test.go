package docs

import (
	"maps"
	"os"
	"regexp"
	"testing"
)

var (
	issueInTable = regexp.MustCompile(`(?m)^\| .*?\]\(\.\./journal/(bugs/[\w-]+\.md)`)
	issueInTest  = regexp.MustCompile(`knownissue\.(?:Expect|Allow)\(\w+, "(bugs/[\w-]+\.md)"`)
)

func TestEachKnownIssueHasItsExpectedFailure(t *testing.T) {
	files := sources(t, os.DirFS("../.."))
	listed, shown := entries(issueInTable, files["docs/known-issues.md"]), map[string]bool{}
	for _, source := range files {
		maps.Copy(shown, entries(issueInTest, source))
	}
	for entry := range listed {
		if !shown[entry] {
			t.Errorf("docs/known-issues.md has a row for %s, but no test is expected to fail for it", entry)
		}
	}
	for entry := range shown {
		if !listed[entry] {
			t.Errorf("a test is expected to fail for %s, but docs/known-issues.md has no row for it", entry)
		}
	}
}

// entries returns the journal's entries that the pattern finds in a file.
func entries(pattern *regexp.Regexp, source []byte) map[string]bool {
	found := map[string]bool{}
	for _, match := range pattern.FindAllSubmatch(source, -1) {
		found[string(match[1])] = true
	}
	return found
}
