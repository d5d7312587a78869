package salvage

import (
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
)

// dropSettings removes every lifecycle rule and every ACL, since a lost entry may have narrowed any of them.
func (r *salvager) dropSettings(ctx context.Context) (dropped []string, _ error) {
	s, err := r.catalog.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	accounts, err := s.Accounts(ctx) // which also has the buckets that have lost their record
	if err != nil {
		return nil, err
	}
	var buckets []object.Bucket // a write would end the snapshot
	err = s.Buckets(ctx, func(b object.Bucket) error {
		buckets = append(buckets, b)
		return nil
	})
	for i := 0; i < len(buckets) && err == nil; i++ {
		dropped = append(dropped, r.dropSettingsOf(&buckets[i])...)
		err = r.SetBucket(ctx, buckets[i])
	}
	for i := 0; i < len(accounts) && err == nil; i++ {
		var count int
		if count, err = r.makePrivate(ctx, accounts[i].Bucket); count > 0 {
			dropped = append(dropped, fmt.Sprintf("the ACLs of %d objects in %q", count, accounts[i].Bucket))
		}
	}
	return append(dropped, slices.Sorted(maps.Keys(r.quotas))...), err
}

func (r *salvager) dropSettingsOf(b *object.Bucket) (dropped []string) {
	for _, rule := range b.Lifecycle {
		dropped = append(dropped, fmt.Sprintf("a lifecycle rule of %q: %s", b.Name, rule.Source))
	}
	if r.unsettled[b.Name] {
		dropped = append(dropped, fmt.Sprintf("the ACL of %q, and later requests to change its settings, delete it or take its name", b.Name))
	} else if b.ACL != "" {
		dropped = append(dropped, fmt.Sprintf("the ACL of %q", b.Name))
	}
	if len(b.CORS) > 0 { // they stay, since they give nobody a right
		dropped = append(dropped, fmt.Sprintf("any lost change of the CORS rules of %q, so check the %d that it has", b.Name, len(b.CORS)))
	}
	b.Lifecycle = nil
	b.ACL = ""
	return dropped
}

// makePrivate returns how many of a bucket's objects had an ACL.
func (r *salvager) makePrivate(ctx context.Context, bucket string) (count int, err error) {
	if bucket == "" {
		return 0, nil
	}
	err = r.catalog.Versions(ctx, bucket, "", func(v object.Version) error {
		if v.ACL == "" {
			return nil
		}
		count++
		v.ACL = ""
		return r.SetVersion(ctx, catalog.VersionChange{Bucket: bucket, Key: v.Key, Version: &v})
	})
	return count, err
}

// noteQuotas remembers each quota that an entry shows to be another than the one that stays. Every write
// logs its accounts whole, so that also finds most of those that a lost entry has set.
func (r *salvager) noteQuotas(ctx context.Context, e catalog.Entry) error {
	accounts, err := e.AccountChanges()
	if err != nil {
		return err
	}
	for _, a := range accounts {
		stays, err := r.Account(ctx, a.Holder)
		switch {
		case err != nil:
			return err
		case reflect.DeepEqual(a.Quota, stays.Quota):
		case a.Bucket != "":
			r.quotas[fmt.Sprintf("a change to the quota of the bucket %q", a.Bucket)] = true
		default:
			r.quotas[fmt.Sprintf("a change to the quota of the user %q", a.User)] = true
		}
	}
	return nil
}
