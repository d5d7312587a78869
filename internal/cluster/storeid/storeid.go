// Package storeid is the name by which nodes tell one store's catalog from another's. Package identity ties that name to the bucket.
package storeid

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// CatalogKey is where an etcd says which store it is the catalog of.
const CatalogKey = "mayfly/store"

// Store names a store, and says how one node reaches its bucket.
type Store struct {
	// ID is empty if the bucket holds no store yet, or has not been read yet.
	ID     string `json:"id"`
	Bucket string `json:"bucket"`
	// Endpoint is empty on AWS. Nodes may reach one bucket by different endpoints.
	Endpoint string `json:"endpoint"`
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

// InRecords returns the store that a read of CatalogKey has found. The id is empty if there is none yet.
func InRecords(found []*mvccpb.KeyValue) (s Store, err error) {
	if len(found) > 0 {
		err = json.Unmarshal(found[0].Value, &s)
	}
	return s, err
}
