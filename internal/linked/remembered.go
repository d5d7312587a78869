package linked

// This file remembers what the bucket has said of objects under immutable prefixes, so that warm reads outlast its outage.
//
// An object is warmed, or first read, through one gateway. The others ask that one if the bucket does not answer.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"mayfly/internal/base/owntime"
	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

// recallTime keeps a gateway that is silent too from holding up a read which nobody can serve.
const recallTime = 400 * time.Millisecond

// Recollection is one gateway's question to another. It is answered only for the same endpoint and the same declaration of prefixes.
type Recollection struct {
	Bucket, Place, Key, Declaration string
	// AskedAs names the asker's credentials, which must be the same.
	AskedAs string
	// Signer, in place of the last three, asks whether the link is open under those credentials.
	Signer string
}

// Recalled is the answer. It is zero if the key is not remembered.
type Recalled struct {
	Header string // the bucket's answer to a HEAD, spelt as a URL's query, since it need not be UTF-8
	Size   int64
	// Open and RequesterPays answer a question with a Signer.
	Open, RequesterPays bool
}

// signerName tells the link's credentials from others, without their secret.
func (b *Bucket) signerName() string {
	return fmt.Sprintf("%q %q %v", b.AccessKey, b.Profile, b.Anonymous)
}

// awaitVouching lets a gateway that starts in an outage serve what the others remember, if one of them has opened
// the same link. It sends the bucket no client's request until it has vetted that itself.
func (b *Bucket) awaitVouching(ctx context.Context) {
	for ; !b.isOpen() && ctx.Err() == nil; sleep.For(ctx, vetGap) {
		answer := b.set.config.Recall(ctx, Recollection{Bucket: b.Bucket, Place: b.root.String(), Signer: b.signerName()})
		if answer.Open {
			b.vouching.Do(func() { // a link whose name was taken is watched anew
				b.othersPay = answer.RequesterPays
				close(b.vouched)
			})
			return
		}
	}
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
	complete, err := b.completeAtWork(ctx, key) // it is read first, since that Complete may end during the HEAD
	if err != nil {
		return nil, err
	}
	asked := time.Now()
	found, err := b.LookAfresh(ctx, key)
	if err != nil {
		return nil, err
	}
	settled := !found.Young && !found.Archived() && asked.After(b.settlesAt(found.origin))
	if mayBeReplaced(complete, found.Version.ETag) {
		b.dateNote(ctx, key, complete)
	} else if settled {
		found = b.remember(b.underKnownID(*found), under)
	}
	return found, nil
}

// underKnownID keeps an object's bytes in memory usable when its bucket gets versions, and begins to call it "null".
func (b *Bucket) underKnownID(found Object) Object {
	known, ok := b.remembered.Peek(found.Version.Key)
	if !ok || known.origin.versioned() || found.origin.versioned() {
		return found
	}
	header := found.Header.Clone() // other gateways derive the id from it
	header.Del("X-Amz-Version-Id")
	if same := b.describe(found.Version.Key, header, found.Version.Size); same.Origin == known.Origin {
		found.Version, found.Header, found.Origin, found.origin = same.Version, header, same.Origin, same.origin
	}
	return found
}

// askOthersFor returns nil if no gateway remembers the key. Its answer is not kept, or that of a replaced
// or denied object would pass from gateway to gateway, and outlast a restart of them all.
func (b *Bucket) askOthersFor(ctx context.Context, key string, under *declaration) *Object {
	ctx, cancel := owntime.WithTimeout(ctx, recallTime)
	defer cancel()
	answer := b.set.config.Recall(ctx, Recollection{Bucket: b.Bucket, Place: b.root.String(), Key: key, Declaration: under.ID, AskedAs: b.signerName()})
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
	found.renewAt, found.oldAt = time.Now().Add(refreshGap), time.Now().Add(oldestAnswer)
	b.remembered.Add(found.Version.Key, &found)
	b.rules.want()
	return &found
}

// Recall answers another gateway's Config.Recall.
func (s *Set) Recall(r Recollection) Recalled {
	b := s.Listed().Find(r.Bucket)
	if b == nil || b.root.String() != r.Place {
		return Recalled{}
	}
	if r.Signer != "" {
		return Recalled{Open: b.isOpen() && r.Signer == b.signerName(), RequesterPays: b.requesterPays.Load()}
	}
	known, ok := b.remembered.Get(r.Key)
	if !ok || known.under.ID != r.Declaration || r.AskedAs != b.signerName() {
		return Recalled{}
	}
	ctx, cancel := context.WithTimeout(context.Background(), recallTime*3/4)
	defer cancel()
	if known = b.recent(ctx, r.Key, known.under); known == nil {
		return Recalled{}
	}
	return Recalled{Header: url.Values(known.Header).Encode(), Size: known.Version.Size}
}
