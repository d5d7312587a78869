package validate

import (
	"slices"
	"testing"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

func TestWhatANewUploadIsExcused(t *testing.T) {
	const name = "u" + history.UploadMark + "id"
	var (
		noBucket = fault(labapi.RoleBacking, labapi.Pause, "backing")
		leader   = fault(labapi.RoleCatalog, labapi.Kill, "catalog-0")
		catalog  = fault(labapi.RoleCatalog, labapi.Kill, "catalog-0", "catalog-1")
	)
	about := func(kind history.Kind, from float64) history.Op {
		op := request(kind, from, from+0.01, 200)
		op.Key = "u"
		op.Upload = name
		op.Parts = history.Version{Write: 1}
		return op
	}
	lacking := request(history.ListUploads, 200, 200.1, 200)
	lacking.Key = name
	lacking.Version = history.Version{}
	for what, c := range map[string]struct {
		faults []history.Fault
		ops    []history.Op
		rule   Rule
		broken bool
	}{
		"begun as an outage begins":      {noBucket, []history.Op{about(history.Begin, 100.9)}, RuleNoBucket, false},
		"begun a second into an outage":  {noBucket, []history.Op{about(history.Begin, 101)}, RuleNoBucket, true},
		"aborted as an outage begins":    {noBucket, []history.Op{about(history.Begin, 99), about(history.Abort, 100.1)}, RuleNoBucket, true},
		"unlisted after a lost catalog":  {catalog, []history.Op{about(history.Begin, 99.9), lacking}, RuleLinearizable, false},
		"unlisted after a lost leader":   {leader, []history.Op{about(history.Begin, 99.9), lacking}, RuleLinearizable, true},
		"unlisted though it was not new": {catalog, []history.Op{about(history.Begin, 97), lacking}, RuleLinearizable, true},
		"unlisted though it has a part":  {catalog, []history.Op{about(history.Begin, 99.8), about(history.CopyPart, 99.9), lacking}, RuleLinearizable, true},
	} {
		if got := broken(run(c.faults, c.ops...), Demands{}); slices.Contains(got, c.rule) != c.broken {
			t.Errorf("%s: got %q", what, got)
		}
	}
}
