package store_test

import (
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// receiptsFrom counts those of commands that claim to have seen an entry, or a later one. The entry's number is given by its first bytes.
func (f fixture) receiptsFrom(entry string) int {
	pairs, _, err := f.KV.Scan(f.t.Context(), catalog.Query{Range: catalog.Range{From: "r" + entry, To: "s"}, Limit: 1000})
	f.want(err, nil)
	return len(pairs)
}

const farAhead = "\x00\x00\x00\x01" // 1<<32

func TestARepeatOfATryThatCannotHaveBeenMadeLeavesNoReceipt(t *testing.T) {
	run(t, func(f fixture) {
		for _, seen := range []uint64{1 << 32, 1<<64 - 1 - catalog.CommandLife, 1<<64 - 1} {
			w := f.WriteWhile(func() error { return nil })
			f.want(w.Repeat(f.t.Context(), catalog.NewCommandID(seen)), object.ErrUnavailable)
		}
		if left := f.receiptsFrom(farAhead); left > 0 {
			f.t.Errorf("%d receipts will never be swept", left)
		}
	})
}

func TestTheReceiptsOfMadeUpTriesAreSwept(t *testing.T) {
	run(t, func(f fixture) {
		ctx := f.t.Context()
		f.plant(catalog.Pair{Key: "r" + farAhead + "0123456789abcdef", Value: []byte("as release 62376a93 stored it")})
		for range catalog.RecordLife {
			_, err := f.CommitLog.Commit(ctx, catalog.Collected{})
			f.want(err, nil)
		}
		if far, all := f.receiptsFrom(farAhead), f.receiptsFrom(""); far > 0 || all < 1000 {
			f.t.Errorf("%d made-up receipts are left, and %d in all", far, all)
		}
	})
}
