package gc

// A gateway that is paused or cut off leaves the roster, and may still have downloads to finish.
// Those who saw it leave may restart, and the catalog may be rebuilt. So each gateway also keeps
// an entry in the bucket, from its start until it has drained or is known to be dead.
//
// A refused connection is how the dead are known, but a firewall may refuse it in a live gateway's
// place. So one that is losing its place in the roster also keeps renewing a second entry, which says so.

import (
	"context"
	"net"
	"net/url"
	"strings"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/membership"
)

const (
	registerPrefix = "gateways/"
	registerEvery  = 10 * time.Minute
	// longestSilence is when a gateway that neither answers nor refuses is taken for dead, as on a machine that is gone.
	longestSilence = 6 * time.Hour
	leaveTimeout   = 2 * time.Second

	cutOffSuffix = "=cut-off"
	// cutOffAfter is half of the roster's lease, so that the entry is there before anyone misses the gateway.
	cutOffAfter = time.Second
	cutOffEvery = 2 * time.Second
	cutOffLife  = 15 * time.Second
)

// registration is one gateway process's entry.
type registration struct {
	key        string
	boot, peer string
	renewed    time.Time
	cutOff     bool
}

// showsLife reports whether the gateway has lately written that it is cut off.
func (r registration) showsLife(now time.Time) bool {
	return r.cutOff && now.Sub(r.renewed) < cutOffLife
}

// entryKeeper keeps one of a gateway's entries in the bucket.
type entryKeeper struct {
	bucket    backing.Bucket
	key, name string
	written   time.Time // zero if the bucket is not known to have it
}

func (k *entryKeeper) renew(ctx context.Context, every time.Duration) {
	if time.Since(k.written) >= every && k.bucket.Put(ctx, k.key, backing.AnyEncryption, []byte(k.name)) == nil {
		k.written = time.Now()
	}
}

func (k *entryKeeper) remove(ctx context.Context) {
	if !k.written.IsZero() {
		_ = k.bucket.Delete(ctx, k.key) // failing that, a census does
		k.written = time.Time{}
	}
}

// stayRegistered keeps a gateway's entries until ctx ends, and then takes them out.
func stayRegistered(ctx context.Context, bucket backing.Bucket, self membership.Gateway, roster Roster, log *standstill) {
	entry := entryKeeper{bucket: bucket, key: registerPrefix + self.Boot + "-" + url.QueryEscape(self.Peer), name: self.Name}
	note := entryKeeper{bucket: bucket, key: entry.key + cutOffSuffix, name: self.Name}
	for pause := time.Duration(0); sleep.For(ctx, pause); {
		if roster.Age() > cutOffAfter && !entry.written.IsZero() {
			note.renew(ctx, cutOffEvery)
			entry.written = time.Unix(0, 0) // a census may strike it out meanwhile, so it is due
		} else {
			entry.renew(ctx, log.renewEvery())
			note.remove(ctx)
		}
		pause = observeEvery
		if entry.written.IsZero() {
			pause = time.Second
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
	defer cancel()
	entry.remove(ctx)
	note.remove(ctx)
}

func readRegister(ctx context.Context, bucket backing.Bucket) (all []registration, err error) {
	err = backing.Walk(ctx, bucket, registerPrefix, "", func(e backing.Entry) error {
		name, cutOff := strings.CutSuffix(strings.TrimPrefix(e.Key, registerPrefix), cutOffSuffix)
		boot, escaped, found := strings.Cut(name, "-")
		peer, malformed := url.QueryUnescape(escaped)
		_, _, noAddress := net.SplitHostPort(peer)
		if found && malformed == nil && noAddress == nil {
			all = append(all, registration{e.Key, boot, peer, e.Modified, cutOff})
		}
		return nil
	})
	return all, err
}
