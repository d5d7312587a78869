package main

import (
	"context"
	"fmt"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/cluster/network"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/remotekv"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/member/memberclient"
)

const (
	// reachTimeout bounds the first answers of the catalog and the bucket.
	reachTimeout = 15 * time.Second
	proofTimeout = time.Minute
)

// durableFlags reach the catalog and the bucket without a gateway.
type durableFlags struct {
	Etcd    memberclient.Flags `embed:""`
	Bucket  backing.Flags      `embed:""`
	Network network.Config     `embed:""`
}

// durableStore is a catalog, and the bucket that it is known to belong to.
type durableStore struct {
	etcd    *memberclient.Client
	catalog *catalog.Catalog
	bucket  backing.Bucket
	// bare is bucket without its retries.
	bare backing.Bucket
	way  *identity.Way
}

// prove must come before any change. A backup of the bucket has its name and its id, but the catalog sees no write to it.
// Afterwards a server that has come up empty is refused, as it is by gateways.
func (s durableStore) prove(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	if err := identity.Prove(ctx, s.way.Bucket, s.etcd.Witness); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	return s.way.Label(ctx)
}

// withStore connects to the store for as long as use runs.
func (f durableFlags) withStore(ctx context.Context, use func(durableStore) error) error {
	etcd, bare, err := f.open(ctx)
	if err != nil {
		return err
	}
	defer etcd.Close()
	// The first request that fails ends the command.
	way := identity.NewWay(bare, identity.At(f.Bucket), func(error) {})
	bucket := backing.WithRetry(way.Bucket)
	cat, err := f.catalogOf(ctx, etcd, bucket)
	if err != nil {
		return err
	}
	if err := identity.CheckServers(ctx, way.Bucket, ""); err != nil { // the catalog has recorded the number
		return err
	}
	return use(durableStore{etcd: etcd, catalog: cat, bucket: bucket, bare: bare, way: way})
}

func (f durableFlags) open(ctx context.Context) (*memberclient.Client, backing.Bucket, error) {
	nw, err := network.New(f.Network)
	if err != nil {
		return nil, nil, err
	}
	bucket, err := f.Bucket.Open(ctx, nw.Dial)
	if err != nil {
		return nil, nil, err
	}
	etcd, err := f.Etcd.Connect(nw)
	return etcd, bucket, err
}

// catalogOf returns the catalog in etcd, unless it belongs to another bucket.
func (f durableFlags) catalogOf(ctx context.Context, etcd *memberclient.Client, bucket backing.Bucket) (*catalog.Catalog, error) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	inCatalog, err := identity.InCatalog(ctx, etcd)
	if err != nil {
		return nil, fmt.Errorf("reach a catalog that has opened its store (check --etcd, --internal-tls and the cluster secret): %w", err)
	}
	inBucket, err := identity.InBucket(ctx, bucket, identity.At(f.Bucket))
	if err != nil {
		return nil, err
	}
	return catalogIn(remotekv.New(etcd), inCatalog), identity.Match(inCatalog, inBucket)
}
