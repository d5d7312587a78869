package test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"mayfly/internal/admin/audit"
	"mayfly/lab/cluster/labtest"
)

func TestUsageIsSummedByBucketAndPrefixWithWhatIsStored(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--max-instances=0")
	o, e := newOperator(t, c), gateway(c, 0)
	e.makeBucket(t)
	for _, key := range []string{"work/a/1", "work/b", "work/b", "top", "odd\n/x"} {
		must(t, e.put(t.Context(), key, randomBytes(1000)))
	}
	logs, err := filepath.Glob(filepath.Join(c.Dir, "logs", "access-*"))
	must(t, err)
	usage := "usage --stored --config gateway.json " + strings.Join(logs, " ")
	labtest.Eventually(t, patience, func() error {
		var r audit.Report
		must(t, json.Unmarshal([]byte(o.run(usage+" --json")), &r))
		work := r.Prefixes[bucket+"/work/"]
		if work.BytesWritten != 3000 || work.BytesStored != 2000 || r.Prefixes[bucket+"/"].Objects != 1 || r.Buckets[bucket].BytesWritten != 5000 || r.Users["main"].BytesStored != 4000 {
			return fmt.Errorf("mayfly usage says %+v", r)
		}
		return nil
	})
	if table := o.run(usage + " --by prefix"); !regexp.MustCompile(`(?m)^"pipeline/odd\\n/" +1 `).MatchString(table) {
		t.Errorf("the table is:\n%s", table)
	}
}
