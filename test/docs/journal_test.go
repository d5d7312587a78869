package docs

import (
	"os"
	"path"
	"regexp"
	"slices"
	"testing"
)

var statusLine = regexp.MustCompile(`^(Stands|Replaced by|Record)\b`)

func TestEachEntryOfTheJournalSaysWhetherItStandsAndIsInItsIndex(t *testing.T) {
	files := sources(t, os.DirFS("../.."))
	for _, folder := range []string{"journal/", "journal/runs/"} {
		_, listed := parse(files[folder+"README.md"])
		for name, source := range files {
			in, base := path.Split(name)
			if in != folder || base == "README.md" {
				continue
			}
			if !statusLine.Match(source) {
				t.Errorf("%s does not begin with Stands, Replaced by or Record", name)
			}
			if !slices.Contains(listed, base) {
				t.Errorf("%sREADME.md does not list %s", folder, base)
			}
		}
	}
}
