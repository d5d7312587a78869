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
	"sync/atomic"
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

// comparison is what a gateway has found out about some addresses. A failure shows nothing.
type comparison struct {
	same    []address // those that lead to its bucket
	differs bool      // one of them leads to another
}

// compare makes no mark if none of the addresses can look for it.
func (b *Bucket) compare(ctx context.Context, addresses []address) comparison {
	if len(b.Users) == 0 {
		return b.compareObjects(ctx, addresses)
	}
	sum := sha256.Sum256([]byte(b.root.String() + b.own.Load().Identity))
	prefix := fmt.Sprintf("mayfly-address-check-%x-", sum[:8])
	others := those(addresses, func(a address) bool {
		_, err := b.hasMarkAt(ctx, a, prefix)
		return err == nil
	})
	if len(others) == 0 {
		return comparison{}
	}
	if _, err := b.removeMarks(ctx, prefix); err != nil { // then a new one could not be removed either
		return comparison{}
	}
	for range markTries {
		key := prefix + rand.Text()
		var found comparison
		answer, err := b.ask(ctx, Request{Method: http.MethodPost, Key: key, Query: url.Values{"uploads": {""}}})
		if err == nil {
			answer.Body.Close()
			found = b.lookForMark(ctx, others, key)
		}
		removed, _ := b.removeMarks(context.WithoutCancel(ctx), prefix) // or else the next comparison does
		lasted := slices.ContainsFunc(removed, func(m mark) bool { return m.Key == key })
		if len(found.same) == len(others) || statusOf(err) != 0 || lasted {
			return found
		}
	}
	return comparison{}
}

func (b *Bucket) lookForMark(ctx context.Context, addresses []address, key string) comparison {
	var differs atomic.Bool
	same := those(addresses, func(a address) bool {
		if !b.hasIdentity(a) {
			return b.set.config.AskWitnesses(ctx, Sight{Bucket: b.Bucket, At: a, Mark: key})
		}
		found, err := b.hasMarkAt(ctx, a, key)
		if err == nil && !found {
			differs.Store(true)
		}
		return found
	})
	return comparison{same: same, differs: differs.Load()}
}

// those tests all addresses at once, and returns the ones that pass.
func those(addresses []address, test func(address) bool) (passed []address) {
	passes := make([]bool, len(addresses))
	var testing sync.WaitGroup
	for i, a := range addresses {
		testing.Go(func() { passes[i] = test(a) })
	}
	testing.Wait()
	for i, a := range addresses {
		if passes[i] {
			passed = append(passed, a)
		}
	}
	return passed
}

// hasMarkAt sends nothing to an address of another identity, where only a witness can look.
func (b *Bucket) hasMarkAt(ctx context.Context, a address, prefix string) (bool, error) {
	root, err := url.Parse(a.URL)
	if err != nil || !b.hasIdentity(a) {
		return false, err
	}
	quiet := &Set{config: b.set.config} // its failures are not the link's
	quiet.config.Logger = slog.New(slog.DiscardHandler)
	other := quiet.bucketAt(Link{Bucket: b.Bucket, Region: a.Region}, *root)
	other.credentials = b.credentials
	other.transport.DisableKeepAlives = true
	marks, err := other.marks(ctx, prefix)
	return len(marks) > 0, err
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
