package linked

// This file decides whether a link may be used, and tells the operator when it cannot be.
//
// The store's own bucket holds the store's id under a known key. A link is opened only once its bucket
// has shown that it does not. That finds the store's bucket under any name and at any endpoint.
// Whenever a request fails, the same question is asked again, to see whether the link is broken.
// It also shows whether the bucket is a Requester Pays one, which answers only if the question offers to pay.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"mayfly/internal/base/owntime"
	"mayfly/internal/base/sleep"
	"mayfly/internal/object"
)

const (
	// vetWait is how long a request waits for Vet, which a gateway that has just started is still running.
	vetWait = 5 * time.Second
	// vetGap is the least time between two checks of one link.
	vetGap = time.Second
	// shutOutTime is how long a denial is still put down to the link, since the check may come just after it was let in again.
	shutOutTime = 5 * time.Second
	// payerProofs allows for a denial that comes and goes while a new policy spreads through S3.
	payerProofs = 4
	// maxRecord is far more than the record that holds the store's id.
	maxRecord = 1 << 20
)

// ErrOwnBucket means that a link leads to the bucket in which Mayfly keeps its own data, or to a copy of it.
var ErrOwnBucket = errors.New("the store's own bucket cannot be linked")

var errShutOut = errors.New("it denies this gateway everything")

// Watch calls Vet until it succeeds, and again after any request has failed. A link that works
// and is not used costs no requests. It returns when ctx ends.
func (b *Bucket) Watch(ctx context.Context, key, storeID string) {
	go b.keepHandover(ctx)
	go b.awaitVouching(ctx)
	go b.keepRenewing(ctx)
	go b.keepRules(ctx)
	for ; ctx.Err() == nil; sleep.For(ctx, vetGap) {
		if err := b.Vet(ctx, key, storeID); err != nil {
			b.trouble.Store(&err)
			continue
		}
		b.trouble.Store(nil)
		select {
		case <-b.failed:
		case <-ctx.Done():
		}
	}
}

// noteFailure has Watch check the link again.
func (b *Bucket) noteFailure() {
	select {
	case b.failed <- struct{}{}:
	default: // a check is due already
	}
}

// Trouble names the links whose last check failed, with the reasons. It is empty if there are none.
func (s *Set) Trouble() string {
	var reasons []string
	if fault := s.file.Err(); fault != nil {
		reasons = append(reasons, fmt.Sprintf("the file of links is broken, and grants nothing new (%v)", fault))
	}
	for _, b := range s.Listed() {
		if err := b.trouble.Load(); err != nil {
			reasons = append(reasons, fmt.Sprintf("%s (%v)", b.Bucket, *err))
		}
		if l := b.admitted.Load(); l != nil && len(l.Users) > 0 && b.holdsStore.Load() {
			reasons = append(reasons, b.Bucket+` (it holds a store or a backup of Mayfly's, so move its "users" to "readers")`)
		}
	}
	return strings.Join(reasons, ", ")
}

// Troubled reports whether the link's last check failed.
func (b *Bucket) Troubled() bool { return b.trouble.Load() != nil }

// Reaches reports whether the bucket answers now.
func (b *Bucket) Reaches(ctx context.Context) bool {
	answer, err := b.Ask(ctx, Request{Method: http.MethodHead})
	if err == nil {
		answer.Body.Close()
	}
	return err == nil || statusOf(err) == http.StatusForbidden // credentials for one prefix get that, and a link that is shut out no Refusal
}

// Vet opens the bucket for use if it does not hold storeID under key. A bucket that refuses
// to say might be the store's own, and stays closed. Vet must not be called concurrently.
func (b *Bucket) Vet(ctx context.Context, key, storeID string) error {
	record, pays, err := b.readOrPay(ctx, key)
	if err != nil {
		return fmt.Errorf("reading %s: %w", key, err)
	}
	b.requesterPays.Store(pays)
	b.seemsOwn.Store(bytes.Contains(record, []byte(storeID)))
	if b.seemsOwn.Load() {
		return ErrOwnBucket
	}
	b.vettedBy.Store(&key)
	_ = b.lookForStore(ctx, storeLookGap, openingLook) // a change that needs the answer asks again
	if b.isOpen() {
		return nil
	}
	if err := b.declare(ctx); err != nil {
		return fmt.Errorf("declaring its immutable prefixes: %w", err)
	}
	close(b.vetted)
	return nil
}

// readOrPay is readRecord, and also reports whether the bucket answers only a request that offers to pay. A denial that
// ends between two requests looks the same. So unless the bucket is known for that, it must do so again and again.
func (b *Bucket) readOrPay(ctx context.Context, key string) (record []byte, pays bool, err error) {
	for range payerProofs {
		record, err = b.readRecord(ctx, Request{Key: key, unpaid: true})
		if statusOf(err) != http.StatusForbidden {
			return record, false, err
		}
		record, err = b.readRecord(ctx, Request{Key: key, Header: http.Header{PayerHeader: {requester}}})
		if err != nil || b.requesterPays.Load() {
			break
		}
	}
	return record, true, err
}

// PayerHeader is how a request accepts the charges of a Requester Pays bucket.
const PayerHeader, requester = "X-Amz-Request-Payer", "requester"

// CheckPayer refuses a client that has not accepted the bucket's charges, as the bucket would. The gateway's own requests all accept them.
func (b *Bucket) CheckPayer(ctx context.Context, client http.Header) error {
	if err := b.awaitOpen(ctx, b.vouched); err != nil {
		return err
	}
	if !b.asksToPay() || strings.EqualFold(client.Get(PayerHeader), requester) {
		return nil
	}
	b.noteFailure() // its owner may have turned that off
	return Refusal{http.StatusForbidden, "AccessDenied", "This is a Requester Pays bucket, so a request needs x-amz-request-payer: requester."}
}

// asksToPay is for a link that is open, or vouched for.
func (b *Bucket) asksToPay() bool {
	if b.isOpen() {
		return b.requesterPays.Load()
	}
	return b.othersPay
}

func (b *Bucket) isOpen() bool {
	select {
	case <-b.vetted:
		return true
	default:
		return false
	}
}

// shutOut reports whether a bucket that has denied a request also denies what every link must be allowed.
// The fault is then the link's, and perhaps only on this gateway.
func (b *Bucket) shutOut(ctx context.Context, denied Request) bool {
	key := b.vettedBy.Load()
	if key == nil || denied.Key == *key {
		return false
	}
	if _, err := b.readRecord(ctx, Request{Key: *key, forChange: denied.forChange}); err != nil {
		b.noteFailure()
		b.shutOutAt.Store(new(time.Now()))
	}
	when := b.shutOutAt.Load()
	return when != nil && time.Since(*when) < shutOutTime
}

// readRecord returns no bytes if the key is absent. A public bucket that may not be listed denies such a key. That is
// enough, even if it were the store's own: without credentials a link reads only what everybody can.
func (b *Bucket) readRecord(ctx context.Context, r Request) ([]byte, error) {
	r.Method = http.MethodGet
	answer, err := b.ask(ctx, r)
	if errors.Is(err, object.ErrNoSuchKey) || b.Anonymous && statusOf(err) == http.StatusForbidden {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	return io.ReadAll(io.LimitReader(answer.Body, maxRecord))
}

// admit holds a request back until the link is open, and refuses one that might lead elsewhere.
func (b *Bucket) admit(ctx context.Context, r Request) error {
	if err := r.checkPaths(); err != nil {
		return err
	}
	if err := b.checkReach(r); err != nil {
		return err
	}
	return b.awaitOpen(ctx, nil)
}

func (b *Bucket) awaitOpen(ctx context.Context, orElse <-chan struct{}) error {
	if b.seemsOwn.Load() {
		return fmt.Errorf("%w: linked bucket %s: %v", object.ErrUnavailable, b.Bucket, ErrOwnBucket)
	}
	waiting, stop := owntime.WithTimeout(ctx, vetWait)
	defer stop()
	select {
	case <-orElse:
		return nil
	case <-b.vetted:
		return nil
	case <-waiting.Done():
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return fmt.Errorf("%w: linked bucket %s has not been checked yet", object.ErrUnavailable, b.Bucket)
	}
}
