package backing

// A copy of the bucket holds the same store, so the guard passes it. Only another node can tell
// that a new connection leads there: it does not see what is written on that connection. So a
// writer collects the segments that it has sent on connections that nobody has vouched for yet,
// and asks a witness about them before it commits. See journal/bug-new-connection-leads-to-a-copy.md.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// Doubts is what one write has stored over unproved connections.
type Doubts struct {
	mu       sync.Mutex
	attempts map[string]int // by key
	stored   map[string]*datedConn
	found    []string
}

type doubtsKey struct{}

// WithDoubts returns a context in which a guarded bucket notes the doubts about each Put.
func WithDoubts(ctx context.Context) (context.Context, *Doubts) {
	d := &Doubts{attempts: map[string]int{}, stored: map[string]*datedConn{}}
	return context.WithValue(ctx, doubtsKey{}, d), d
}

// DoubtsAbout is for keys that were found in the bucket, and that somebody else may have stored over any connection.
func DoubtsAbout(keys []string) *Doubts { return &Doubts{found: keys} }

// noteAttempt is called before a Put, and its result once that has succeeded.
func noteAttempt(ctx context.Context, key string) (storedOver func(*datedConn)) {
	d, wanted := ctx.Value(doubtsKey{}).(*Doubts)
	if !wanted {
		return func(*datedConn) {}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.attempts[key]++
	return func(conn *datedConn) {
		d.mu.Lock()
		defer d.mu.Unlock()
		if !conn.proved.Load() {
			d.stored[key] = conn
		}
	}
}

// Settle returns the verdict of see on the keys in doubt, if there are any.
// If that is nil, their connections are in doubt no more.
func (d *Doubts) Settle(see func(keys []string) error) error {
	keys, speaksFor := d.sample()
	if len(keys) == 0 {
		return nil
	}
	if err := see(keys); err != nil {
		return err
	}
	for conn := range speaksFor {
		conn.proved.Store(true)
	}
	return nil
}

// sample picks one key for each connection. A key that was sent twice may have
// arrived by the other attempt, so it is always picked, and speaks for no connection.
func (d *Doubts) sample() (keys []string, speaksFor map[*datedConn]bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	keys = slices.Clone(d.found)
	speaksFor = map[*datedConn]bool{}
	for key, conn := range d.stored {
		switch {
		case d.attempts[key] > 1:
			keys = append(keys, key)
		case !speaksFor[conn]:
			keys = append(keys, key)
			speaksFor[conn] = true
		}
	}
	return keys, speaksFor
}

// Find returns ErrNotFound unless a bucket that WithGuard returned has the key.
// The answer has no body, so it does not queue behind uploads at a slow bucket.
func Find(ctx context.Context, b Bucket, key string) error {
	all := spread(Servers(b))
	g, ok := all[all.index(key)].(guarded)
	if !ok {
		return errors.ErrUnsupported
	}
	server := g.lookout.server
	_, err := server.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: server.bucket, Key: &key})
	if statusOf(err) == http.StatusNotFound {
		return fmt.Errorf("head %s: %w", key, ErrNotFound)
	}
	return classify("head", key, err)
}
