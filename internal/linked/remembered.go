package linked

// This file remembers what the bucket has said of objects under immutable prefixes, so that warm reads outlast its outage.
//
// An object is warmed, or first read, through one gateway. The others ask that one if the bucket does not answer.

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"

	"mayfly/internal/object"
)

// recallTime keeps a gateway that is silent too from holding up a read which nobody can serve.
const recallTime = 400 * time.Millisecond

// Recollection is one gateway's question to another. It is answered only for the same endpoint and the same declaration of prefixes.
type Recollection struct{ Bucket, Place, Key, Declaration string }

// Recalled is the answer. It is zero if the key is not remembered.
type Recalled struct {
	Header string // the bucket's answer to a HEAD, spelt as a URL's query, since it need not be UTF-8
	Size   int64
}

// lookUpLasting is Lookup for a key that lasts under a declaration, and that this gateway does not remember.
func (b *Bucket) lookUpLasting(ctx context.Context, key string, under *declaration) (*Object, error) {
	othersFirst := b.Troubled() // the bucket would take seconds to fail
	if othersFirst {
		if known := b.askOthersFor(ctx, key, under); known != nil {
			return known, nil
		}
	}
	found, err := b.askBucketFor(ctx, key, under)
	if !othersFirst && (errors.Is(err, object.ErrUnavailable) || errors.Is(err, object.ErrBusy)) {
		if known := b.askOthersFor(ctx, key, under); known != nil {
			return known, nil
		}
	}
	return found, err
}

func (b *Bucket) askBucketFor(ctx context.Context, key string, under *declaration) (*Object, error) {
	complete, err := b.set.config.Note(ctx, b.completeNote(key)) // it is read first, since that Complete may end during the HEAD
	if err != nil {
		return nil, err
	}
	asked := time.Now()
	found, err := b.LookAfresh(ctx, key)
	if err != nil {
		return nil, err
	}
	settled := !found.Young && !found.Archived() && asked.After(b.settlesAt(found.origin))
	if settled && !mayBeReplaced(complete, found.Version.ETag) {
		return b.remember(*found, under), nil
	}
	return found, nil
}

// askOthersFor returns nil if no gateway remembers the key. Its answer is not kept, or that of a replaced
// object would pass from gateway to gateway, and outlast a restart of them all.
func (b *Bucket) askOthersFor(ctx context.Context, key string, under *declaration) *Object {
	ctx, cancel := context.WithTimeout(ctx, recallTime)
	defer cancel()
	answer := b.set.config.Recall(ctx, Recollection{Bucket: b.Bucket, Place: b.root.String(), Key: key, Declaration: under.ID})
	header, err := url.ParseQuery(answer.Header)
	if err != nil || len(header) == 0 {
		return nil
	}
	found := b.describe(key, http.Header(header), answer.Size)
	found.MaybeYoung = false // the other gateway has waited for that
	found.under = under
	return found
}

// remember takes a copy, since other readers have the object too.
func (b *Bucket) remember(found Object, under *declaration) *Object {
	found.under = under
	b.remembered.Add(found.Version.Key, &found)
	return &found
}

// Recall answers another gateway's Config.Recall.
func (s *Set) Recall(r Recollection) Recalled {
	b := s.Listed().Find(r.Bucket)
	if b == nil || b.root.String() != r.Place {
		return Recalled{}
	}
	known, ok := b.remembered.Get(r.Key)
	if !ok || known.under.ID != r.Declaration {
		return Recalled{}
	}
	return Recalled{Header: url.Values(known.Header).Encode(), Size: known.Version.Size}
}
