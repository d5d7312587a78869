package linked

// This file finds out whether two addresses lead to one bucket.
//
// No read can tell, since a copy may have its original's dates, or both may be empty. So a gateway begins an upload at
// its own address, looks for it at the others, and aborts it. That mark is never an object, and has no bytes.
// One that a crash has left is removed by the next comparison from that address, which a restart brings.

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
)

// These are round numbers that were not measured.
const (
	// markTries allows for gateways that start together, and remove each other's marks.
	markTries = 3
	// A gateway whose address has been left compares it firstComparisons times, and then once in comparisonGap.
	firstComparisons = 5
	comparisonGap    = 15 * time.Second
)

type mark struct {
	Key string
	ID  string `xml:"UploadId"`
}

// sharesBucket is false unless one of the addresses is shown to lead to this gateway's bucket. If none can answer, it makes no mark.
func (b *Bucket) sharesBucket(ctx context.Context, addresses []address) bool {
	if len(b.Users) == 0 {
		return b.sharesObjects(ctx, addresses)
	}
	sum := sha256.Sum256([]byte(b.root.String() + b.own.Load().Identity))
	prefix := fmt.Sprintf("mayfly-address-check-%x-", sum[:8])
	others := b.answering(ctx, addresses, prefix)
	witnesses := slices.DeleteFunc(slices.Clone(addresses), b.hasIdentity)
	if len(others)+len(witnesses) == 0 {
		return false
	}
	if _, err := b.removeMarks(ctx, prefix); err != nil { // then a new one could not be removed either
		return false
	}
	for range markTries {
		key := prefix + rand.Text()
		isMine := func(m mark) bool { return m.Key == key }
		answer, err := b.ask(ctx, Request{Method: http.MethodPost, Key: key, Query: url.Values{"uploads": {""}}})
		if err == nil {
			answer.Body.Close()
		}
		shared := err == nil && slices.ContainsFunc(others, func(other *Bucket) bool {
			marks, _ := other.marks(ctx, prefix) // a failure shows nothing
			return slices.ContainsFunc(marks, isMine)
		})
		if err == nil && !shared && len(witnesses) > 0 {
			shared = b.set.config.AskWitnesses(ctx, Sight{Bucket: b.Bucket, Witnesses: witnesses, Mark: key})
		}
		removed, _ := b.removeMarks(context.WithoutCancel(ctx), prefix) // or else the next comparison does
		if shared || statusOf(err) != 0 || slices.ContainsFunc(removed, isMine) {
			return shared
		}
	}
	return false
}

// answering returns this link at each of the addresses that has its identity, and lists uploads.
func (b *Bucket) answering(ctx context.Context, addresses []address, prefix string) []*Bucket {
	quiet := &Set{config: b.set.config} // their failures are not the link's
	quiet.config.Logger = slog.New(slog.DiscardHandler)
	others := make([]*Bucket, len(addresses))
	var asking sync.WaitGroup
	for i, a := range addresses {
		asking.Go(func() {
			root, err := url.Parse(a.URL)
			if err != nil || !b.hasIdentity(a) {
				return
			}
			other := quiet.bucketAt(Link{Bucket: b.Bucket, Region: a.Region}, *root)
			other.credentials = b.credentials
			other.transport.DisableKeepAlives = true
			if _, err := other.marks(ctx, prefix); err == nil {
				others[i] = other
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(others, func(other *Bucket) bool { return other == nil })
}

func (b *Bucket) marks(ctx context.Context, prefix string) ([]mark, error) {
	answer, err := b.ask(ctx, Request{Method: http.MethodGet, Query: url.Values{"uploads": {""}, "prefix": {prefix}}})
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	var listing struct{ Upload []mark }
	err = xml.NewDecoder(io.LimitReader(answer.Body, maxListing)).Decode(&listing)
	isForeign := func(m mark) bool { return !strings.HasPrefix(m.Key, prefix) } // should a server ignore the prefix
	return slices.DeleteFunc(listing.Upload, isForeign), err
}

// removeMarks returns those that it has found.
func (b *Bucket) removeMarks(ctx context.Context, prefix string) ([]mark, error) {
	marks, err := b.marks(ctx, prefix)
	for _, m := range marks {
		answer, err := b.ask(ctx, Request{Method: http.MethodDelete, Key: m.Key, Query: url.Values{"uploadId": {m.ID}}})
		if err == nil {
			answer.Body.Close()
		} else if statusOf(err) != http.StatusNotFound {
			return marks, err
		}
	}
	return marks, err
}
