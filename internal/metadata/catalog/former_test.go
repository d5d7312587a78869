package catalog_test

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The log was written and applied by commit e720583, which also computed the sum. It has
// every kind that has been replaced since, where old and new differ: dates that go back,
// copies on condition of a date, a DeleteBucket beside an open upload, and a Horizon
// with more tombstones than it may drop.
func TestAnOldLogReplaysToTheStateThatItsWriterSaw(t *testing.T) {
	const want = "2665d238cbbc5f9205e672c1bd1a8ee343e4e9f4d6354d86fe0d213dc232bd87"
	file, err := os.Open("testdata/log-e720583.hex.gz")
	must(t, err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	must(t, err)
	text, err := io.ReadAll(unzipped)
	must(t, err)
	var entries []catalog.Entry
	for line := range strings.FieldsSeq(string(text)) {
		data, err := hex.DecodeString(line)
		must(t, err)
		e, err := catalog.DecodeEntry(data)
		must(t, err)
		entries = append(entries, e)
	}

	kv := memkv.New()
	c, head := readyCatalog(t, kv)
	applied, err := c.Apply(t.Context(), head, entries)
	must(t, err)
	sum, at := sha256.New(), applied.Head
	fmt.Fprintf(sum, "{%v %v %v %v %v %v}\n", at.Number, at.Hash, at.Stamp, at.Horizon, at.Objects, at.Bytes)
	for _, p := range everything(kv) {
		if p.Key >= "a" { // the records, without the head
			fmt.Fprintf(sum, "%q %q\n", p.Key, p.Value)
		}
	}
	if got := hex.EncodeToString(sum.Sum(nil)); got != want {
		t.Fatalf("the state's sum is %s, want %s", got, want)
	}
}
