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
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/backing"
)

// CatalogKey is where an etcd says which store it is the catalog of.
const CatalogKey = "mayfly/store"

// ErrMismatch means that a node was given the bucket of one store and the catalog of another.
var ErrMismatch = errors.New("wrong bucket or wrong catalog")

// Store names a store, and says how one node reaches its bucket.
type Store struct {
	// ID is empty if the bucket holds no store yet, or has not been read yet.
	ID     string `json:"id"`
	Bucket string `json:"bucket"`
	// Endpoint is empty on AWS. Nodes may reach one bucket by different endpoints.
	Endpoint string `json:"endpoint"`
}

// At returns the store that flags point to. Its id is not known yet.
func At(flags backing.Flags) Store {
	return Store{Bucket: flags.BackingBucket, Endpoint: strings.Join(flags.BackingEndpoint, ",")}
}

// Is reports whether both are known to be the same store. The bucket's name counts,
// because a copy of a bucket holds the same id as the original.
func (s Store) Is(other Store) bool {
	return s.ID != "" && s.ID == other.ID && s.Bucket == other.Bucket
}

// SameAddress reports whether both were given the same bucket in the same words. That
// is enough for a node to rejoin, and to serve reads, while the bucket is unreachable.
func (s Store) SameAddress(other Store) bool {
	return s.Bucket == other.Bucket && s.Endpoint == other.Endpoint
}

// Tag is a short form of what Is compares, for the catalog's head.
func (s Store) Tag() uint64 {
	sum := sha256.Sum256([]byte(s.ID + "/" + s.Bucket))
	return binary.BigEndian.Uint64(sum[:])
}

func (s Store) String() string {
	place := fmt.Sprintf("bucket %q", s.Bucket)
	if s.Endpoint != "" {
		place += " at " + s.Endpoint
	}
	if s.ID == "" {
		return place + " (no store id)"
	}
	return place + " (store " + s.ID + ")"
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
	found, err := etcd.Get(ctx, CatalogKey)
	if err != nil {
		return Store{}, err
	}
	return InRecords(found.Kvs)
}

// InRecords is InCatalog for a caller that has read CatalogKey by itself.
func InRecords(found []*mvccpb.KeyValue) (s Store, err error) {
	if len(found) > 0 {
		err = json.Unmarshal(found[0].Value, &s)
	}
	return s, err
}

// Bind makes an etcd the catalog of s, for good. It returns ErrMismatch if it is another store's.
func Bind(ctx context.Context, etcd clientv3.KV, s Store) error {
	value, err := json.Marshal(s)
	if err != nil {
		return err
	}
	unbound := clientv3.Compare(clientv3.CreateRevision(CatalogKey), "=", 0)
	if _, err := etcd.Txn(ctx).If(unbound).Then(clientv3.OpPut(CatalogKey, string(value))).Commit(); err != nil {
		return err
	}
	bound, err := InCatalog(ctx, etcd)
	if err != nil {
		return err
	}
	return Match(bound, s)
}
