// Package docs checks that the documents point to things that exist.
package docs

import (
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

func TestTheDocumentsPointToWhatExists(t *testing.T) {
	for _, reference := range dangling(t, os.DirFS("../..")) {
		t.Error(reference)
	}
}

func TestEachKindOfDanglingReferenceIsFound(t *testing.T) {
	got := dangling(t, fstest.MapFS{
		"README.md":      {Data: []byte("[a](docs/a.md#the-up-command-1) [b](docs/b.md) [c](docs) [d](https://example.com) `[e](code)` `TestKept` `TestGone`")},
		"docs/a.md":      {Data: []byte("# The `up` command\n# The up command!\n\n| x |\n| - |\n| [f](#down) ![g](g.png) |\n")},
		"a_test.go":      {Data: []byte("// See docs/a.md and journal/gone.md.\nfunc TestKept(")},
		"journal/old.md": {Data: []byte("[h](../docs/b.md) `TestGone`")},
	})
	want := []string{"README.md: TestGone", "README.md: docs/b.md", "a_test.go: journal/gone.md", "docs/a.md: #down", "docs/a.md: g.png"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

var (
	testInCode   = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	testInProse  = regexp.MustCompile("`(Test[A-Z]\\w+)`")
	pageInCode   = regexp.MustCompile(`\b(?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?`)
	notInAnchors = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// dangling lists the links and the tests that a page names, and the pages that code names, if they do not exist.
// The journal's entries are left out, because they tell of the project as it was when they were written.
func dangling(t *testing.T, project fs.FS) (found []string) {
	files := sources(t, project)
	tests, anchors, links := map[string]bool{}, map[string][]string{}, map[string][]string{}
	for name, source := range files {
		if path.Ext(name) == ".md" {
			anchors[name], links[name] = parse(source)
		}
		for _, match := range testInCode.FindAllSubmatch(source, -1) {
			tests[string(match[1])] = true
		}
	}
	follow := func(from, folder, link string) {
		to, err := url.Parse(link)
		if err != nil {
			t.Fatalf("%s: %v", from, err)
		}
		file := path.Join(folder, to.Path)
		if to.Path == "" {
			file = from
		}
		_, err = fs.Stat(project, file)
		lacksAnchor := to.Fragment != "" && path.Ext(file) == ".md" && !slices.Contains(anchors[file], to.Fragment)
		if !to.IsAbs() && (err != nil || lacksAnchor) {
			found = append(found, from+": "+link)
		}
	}
	for name, source := range files {
		switch {
		case path.Ext(name) == ".go":
			for _, page := range pageInCode.FindAll(source, -1) {
				follow(name, ".", string(page))
			}
		case !strings.HasPrefix(name, "journal/") || name == "journal/README.md":
			for _, link := range links[name] {
				follow(name, path.Dir(name), link)
			}
			for _, match := range testInProse.FindAllSubmatch(source, -1) {
				if !tests[string(match[1])] {
					found = append(found, name+": "+string(match[1]))
				}
			}
		}
	}
	slices.Sort(found)
	return found
}

// sources reads the project's own Go and Markdown files, apart from this package's examples of mistakes.
func sources(t *testing.T, project fs.FS) map[string][]byte {
	files := map[string][]byte{}
	err := fs.WalkDir(project, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir() && slices.Contains([]string{".git", ".run", "bin", "dist", "results", "deploy/aws/node_modules", "deploy/aws/cdk.out", "test/docs"}, name):
			return fs.SkipDir
		case path.Ext(name) == ".go", path.Ext(name) == ".md":
			files[name], err = fs.ReadFile(project, name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

// parse returns the anchors that GitHub gives to a page's headings, and where its links and pictures lead.
func parse(page []byte) (anchors, links []string) {
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(page))
	seen := map[string]int{}
	_ = ast.Walk(document, func(node ast.Node, entering bool) (ast.WalkStatus, error) { // this returns no error
		if !entering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Link:
			links = append(links, string(node.Destination))
		case *ast.Image:
			links = append(links, string(node.Destination))
		case *ast.Heading:
			title := strings.ToLower(string(node.Lines().Value(page)))
			anchor := strings.ReplaceAll(notInAnchors.ReplaceAllString(title, ""), " ", "-")
			seen[anchor]++
			if seen[anchor] > 1 {
				anchor += "-" + strconv.Itoa(seen[anchor]-1)
			}
			anchors = append(anchors, anchor)
		}
		return ast.WalkContinue, nil
	})
	return anchors, links
}
