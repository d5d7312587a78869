package function

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// answerLifetime is how long a DNS answer is reused. AWS advises at most a minute for S3.
// See journal/platform-as-documented.md.
const answerLifetime = 30 * time.Second

// resolver remembers DNS answers, which Go does not. All the instances of a subnet share
// one network interface, and AWS drops what an interface sends to its DNS server beyond
// 1,024 packets a second. A storm's refills would pass that if each asked for itself.
type resolver struct {
	connect Dial
	lookup  func(ctx context.Context, host string) ([]string, error)
	asking  singleflight.Group

	mu      sync.Mutex
	answers map[string]answer // by host: the bucket's, and the gateways' if they have names
}

type answer struct {
	addresses []string
	// expires is on the wall clock, since the monotonic one may stand still in a frozen instance.
	expires time.Time
}

func newResolver(connect Dial, lookup func(context.Context, string) ([]string, error)) *resolver {
	return &resolver{connect: connect, lookup: lookup, answers: map[string]answer{}}
}

// dial connects to one of a host's addresses. It starts with a random one, to spread the load.
func (r *resolver) dial(ctx context.Context, network, address string) (conn net.Conn, err error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if _, err := netip.ParseAddr(host); err == nil {
		return r.connect(ctx, network, address)
	}
	addresses, err := r.resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	for _, i := range rand.Perm(len(addresses)) {
		conn, err = r.connect(ctx, network, net.JoinHostPort(addresses[i], port))
		if err == nil {
			break
		}
	}
	return conn, err
}

// resolve makes one query however many wait for it. If that fails, an old answer will do.
func (r *resolver) resolve(ctx context.Context, host string) ([]string, error) {
	found, err, _ := r.asking.Do(host, func() (any, error) {
		r.mu.Lock()
		known := r.answers[host]
		r.mu.Unlock()
		if time.Now().Before(known.expires) {
			return known.addresses, nil
		}
		addresses, err := r.lookup(context.WithoutCancel(ctx), host)
		if err != nil && known.addresses == nil {
			return nil, err
		}
		if err != nil {
			addresses = known.addresses
		}
		r.mu.Lock()
		r.answers[host] = answer{addresses, time.Now().Add(answerLifetime).Round(0)}
		r.mu.Unlock()
		return addresses, nil
	})
	addresses, _ := found.([]string)
	return addresses, err
}
