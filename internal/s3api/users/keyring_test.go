package users

import (
	"fmt"
	"strings"
	"testing"
)

func TestAKeyListsOnlyNamesThatABucketCanHave(t *testing.T) {
	for name, possible := range map[string]bool{
		"data": true, "1000.genomes-x": true, "Old_Bucket": true,
		"": false, "*": false, "data*": false, "s3://data": false, "data/runs": false, "data, refs": false, "ab": false, strings.Repeat("a", 256): false,
	} {
		_, err := keyringOf(fmt.Appendf(nil, `[{"name": "a", "access_key": "1", "secret_key": "s", "buckets": ["other", %q]}]`, name))
		if possible != (err == nil) || err != nil && !strings.Contains(err.Error(), "no bucket can be named") {
			t.Errorf("%q: %v", name, err)
		}
	}
}
