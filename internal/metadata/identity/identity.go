// Package identity ties a catalog to its bucket, so that no node changes a bucket
// on the word of another store's catalog.
//
// A store gets a random id when its first catalog opens. The bucket keeps that id
// in the record of every epoch (see Epochs), and each catalog keeps a copy. A
// gateway, a catalog member, `mayfly salvage` and `mayfly fsck` all compare the two
// before they write or delete anything, and exit if they differ. From then on, a Way
// sees to it that their requests still reach that store.
//
// See journal/store-identity.md.
package identity

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/backing"
	"mayfly/internal/cluster/storeid"
)

// ErrMismatch means that a node was given the bucket of one store and the catalog of another.
var ErrMismatch = errors.New("wrong bucket or wrong catalog")

// Store names a store, and says how one node reaches its bucket.
type Store = storeid.Store

// At returns the store that flags point to. Its id is not known yet.
func At(flags backing.Flags) Store {
	return Store{Bucket: flags.BackingBucket, Endpoint: strings.Join(flags.BackingEndpoint, ",")}
}

// Match returns ErrMismatch, with the names of both, unless they are the same store.
func Match(inCatalog, inBucket Store) error {
	if inCatalog.Is(inBucket) {
		return nil
	}
	return fmt.Errorf("%w: the catalog belongs to %v, but this node was given %v", ErrMismatch, inCatalog, inBucket)
}

// InBucket returns at, with the id of the store that the bucket holds, if any.
func InBucket(ctx context.Context, bucket backing.Bucket, at Store) (Store, error) {
	epochs, err := ReadEpochs(ctx, bucket)
	at.ID = epochs.Last.Store
	return at, err
}

// InCatalog returns the store that an etcd is the catalog of. The id is empty if it has none yet.
func InCatalog(ctx context.Context, etcd clientv3.KV) (Store, error) {
	found, err := etcd.Get(ctx, storeid.CatalogKey)
	if err != nil {
		return Store{}, err
	}
	return storeid.InRecords(found.Kvs)
}

// Bind makes an etcd the catalog of s, for good. It returns ErrMismatch if it is another store's.
func Bind(ctx context.Context, etcd clientv3.KV, s Store) error {
	value, err := json.Marshal(s)
	if err != nil {
		return err
	}
	unbound := clientv3.Compare(clientv3.CreateRevision(storeid.CatalogKey), "=", 0)
	if _, err := etcd.Txn(ctx).If(unbound).Then(clientv3.OpPut(storeid.CatalogKey, string(value))).Commit(); err != nil {
		return err
	}
	bound, err := InCatalog(ctx, etcd)
	if err != nil {
		return err
	}
	return Match(bound, s)
}
