package faults

import (
	"context"
	"fmt"
	"time"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/member/memberclient"
)

// SkipFirstHour gives a new store the level at which a real one spends its life. It sends the leader the
// command that the leader would commit by itself after an hour, which no run lasts.
func (in *Injector) SkipFirstHour(ctx context.Context) error {
	return in.withCatalog(ctx, func(ctx context.Context, members *memberclient.Client, records *catalog.Catalog) error {
		head, err := records.Head(ctx)
		if err != nil {
			return err
		}
		records.Expect(head.Store)
		log := commitlog.New(commitlog.Config{
			Catalog: records, Bucket: in.bucket(in.Cluster.Backing.Bucket),
			Members: commitlog.RemoteMembers{Client: members, Vetted: func() bool { return true }},
		})
		_, err = log.Commit(ctx, catalog.RaiseLevel{To: catalog.Level})
		return err
	})
}

// CheckRisen fails unless the store has the level that SkipFirstHour gave it.
func (in *Injector) CheckRisen(ctx context.Context) error {
	return in.withCatalog(ctx, func(ctx context.Context, _ *memberclient.Client, records *catalog.Catalog) error {
		head, err := records.Head(ctx)
		if err == nil && head.Level != catalog.Level {
			err = fmt.Errorf("the store's level is %d, and not %d", head.Level, catalog.Level)
		}
		return err
	})
}

// withCatalog calls the members as a gateway would.
func (in *Injector) withCatalog(ctx context.Context, use func(context.Context, *memberclient.Client, *catalog.Catalog) error) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	members, err := memberclient.New(memberclient.Config{Endpoints: in.Cluster.Etcd, TLS: in.MemberTLS})
	if err != nil {
		return err
	}
	defer members.Close()
	return use(ctx, members, catalog.New(remotekv.New(members)))
}
