package linked

// This file finds out whether other credentials lead to the same bucket. A server may give each tenant its own of one name.
//
// A gateway has only its own credentials, so it asks those that run with the others whether they see its mark (mark.go).
// A link without users makes none. It asks whether they see one of its objects with the same date, which a
// copy through S3's API does not keep. See journal/bugs/linked-move-behind-one-address.md.

import (
	"context"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
)

// sampleSize allows for objects that are replaced during a comparison. It was not measured.
const sampleSize = "100"

// Sight is what one gateway sees of a linked bucket: a mark, or else some objects.
type Sight struct {
	Bucket  string
	At      address // only the gateways there are asked
	Mark    string
	Objects []listedObject
}

type listedObject struct{ Key, ETag, LastModified string }

// identify comes before a link is opened. A key that expires is replaced all the time, so its profile and account stand for it.
func (b *Bucket) identify(ctx context.Context) error {
	key, err := b.credentials.Retrieve(ctx)
	if err != nil {
		return err
	}
	who := key.AccessKeyID
	switch {
	case b.Endpoint == "": // at AWS a name is one bucket for all
		who = ""
	case key.CanExpire:
		who = b.Profile + "\x00" + key.AccountID
	}
	sum := sha256.Sum256([]byte(who))
	b.own.CompareAndSwap(nil, &address{URL: b.root.String(), Region: b.Region, Identity: fmt.Sprintf("%x", sum[:8])})
	return nil
}

// compareObjects is compare for a link without users. It trusts a date only at its own URL.
func (b *Bucket) compareObjects(ctx context.Context, addresses []address) comparison {
	return comparison{same: those(addresses, func(a address) bool {
		return b.hasURL(a) && b.set.config.AskWitnesses(ctx, Sight{Bucket: b.Bucket, At: a, Objects: b.sample(ctx)})
	})}
}

// Sees answers another gateway's Config.AskWitnesses. A failure shows nothing.
func (s *Set) Sees(ctx context.Context, sight Sight) bool {
	b := s.Find(sight.Bucket)
	if b == nil || b.own.Load() == nil || !b.isAt(sight.At) {
		return false
	}
	if sight.Mark != "" {
		marks, _ := b.marks(ctx, sight.Mark)
		return len(marks) > 0
	}
	if len(b.Users) > 0 { // no write may depend on a date
		return false
	}
	return slices.ContainsFunc(b.sample(ctx), func(o listedObject) bool { return slices.Contains(sight.Objects, o) })
}

// sample returns the bucket's first objects, or none if it cannot be listed.
func (b *Bucket) sample(ctx context.Context) []listedObject {
	query := url.Values{"list-type": {"2"}, "max-keys": {sampleSize}, "encoding-type": {"url"}}
	answer, err := b.ask(ctx, Request{Method: http.MethodGet, Query: query})
	if err != nil {
		return nil
	}
	defer answer.Body.Close()
	var listing struct{ Contents []listedObject }
	_ = xml.NewDecoder(io.LimitReader(answer.Body, maxListing)).Decode(&listing) // it keeps the entries that were whole
	return listing.Contents
}
