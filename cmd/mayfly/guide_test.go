package main

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

var rewrite = flag.Bool("rewrite", false, "write the guide's tables of flags anew")

func TestTheGuideListsEveryFlag(t *testing.T) {
	const page, marker = "../../docs/guide/configure.md", "-rewrite -->\n"
	app := kong.Must(&commands{}).Model
	want := "\n## Every command\n" + flagTables(app.Flags)
	for _, command := range app.Children {
		if slices.Contains([]string{"gateway", "catalog", "agent", "host", "mount"}, command.Name) {
			want += fmt.Sprintf("\n## mayfly %s\n%s", command.Name, flagTables(command.Flags))
		}
	}

	text, err := os.ReadFile(page)
	if err != nil {
		t.Fatal(err)
	}
	prose, tables, _ := strings.Cut(string(text), marker)
	if *rewrite {
		if err := os.WriteFile(page, []byte(prose+marker+want), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if tables != want {
		t.Errorf("%s is out of date: run this test with -rewrite", page)
	}
}

// flagTables has one table for each run of flags that belong to the same group.
func flagTables(flags []*kong.Flag) string {
	var b strings.Builder
	previous := ""
	for i, f := range slices.DeleteFunc(slices.Clone(flags), func(f *kong.Flag) bool { return f.Hidden }) {
		group := ""
		if f.Group != nil {
			group = f.Group.Title
		}
		if group != previous {
			fmt.Fprintf(&b, "\n### %s\n", group)
		}
		if i == 0 || group != previous {
			b.WriteString("\n| flag | default | meaning |\n| --- | --- | --- |\n")
		}
		previous = group

		value := ""
		switch {
		case f.Required:
			value = "required"
		case f.Default != "":
			value = "`" + f.Default + "`"
		case f.IsBool():
			value = "off"
		}
		fmt.Fprintf(&b, "| `%s` | %s | %s |\n", strings.TrimSpace("--"+f.Name+" "+f.PlaceHolder), value, f.Help)
	}
	return b.String()
}
