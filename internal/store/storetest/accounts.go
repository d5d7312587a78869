package storetest

import (
	"context"
	"fmt"
	"maps"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// CheckAccounts fails unless each account is the sum of the objects and parts that clients can list. A loan stands for its borrowed parts.
func CheckAccounts(ctx context.Context, s *catalog.Snapshot) error {
	want := map[catalog.Holder]catalog.Amount{}
	err := s.Buckets(ctx, func(b object.Bucket) error {
		add := func(objects, bytes int64) {
			for _, h := range []catalog.Holder{{Bucket: b.Name}, {User: b.Owner}} {
				want[h] = catalog.Amount{Objects: want[h].Objects + objects, Bytes: want[h].Bytes + bytes}
			}
		}
		if err := s.Versions(ctx, b.Name, "", func(v object.Version) error { add(1, v.Size); return nil }); err != nil {
			return err
		}
		return s.Uploads(ctx, b.Name, func(u object.Upload) error {
			parts, err := s.PartsAndLoan(ctx, u)
			for _, p := range parts {
				if !p.Borrowed {
					add(0, p.Size)
				}
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	accounts, err := s.Accounts(ctx)
	got := map[catalog.Holder]catalog.Amount{}
	for _, a := range accounts {
		got[a.Holder] = a.Used
	}
	isEmpty := func(_ catalog.Holder, a catalog.Amount) bool { return a == catalog.Amount{} }
	maps.DeleteFunc(got, isEmpty)
	maps.DeleteFunc(want, isEmpty)
	if err == nil && !maps.Equal(got, want) {
		err = fmt.Errorf("the accounts say %v, and the records %v", got, want)
	}
	return err
}
