package gc

// A gateway that is paused or cut off leaves the roster, and may still have downloads to finish.
// Those who saw it leave may restart, and the catalog may be rebuilt. So each gateway also keeps
// an entry in the bucket, from its start until it has drained or is known to be dead.

import (
	"context"
	"net/url"
	"strings"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/cluster/membership"
)

// These are round numbers that were not measured.
const (
	registerPrefix = "gateways/"
	registerEvery  = 10 * time.Minute
	// longestSilence is when a gateway that neither answers nor refuses is taken for dead, as on a machine that is gone.
	longestSilence = 6 * time.Hour
	leaveTimeout   = 2 * time.Second
)

// registration is one gateway process's entry.
type registration struct {
	key        string
	boot, peer string
	renewed    time.Time
}

// stayRegistered keeps a gateway's entry until ctx ends, and then takes it out.
func stayRegistered(ctx context.Context, bucket backing.Bucket, self membership.Gateway) {
	key := registerPrefix + self.Boot + "-" + url.QueryEscape(self.Peer)
	registered := false
	for pause := time.Duration(0); sleep.For(ctx, pause); {
		pause = time.Second
		if bucket.Put(ctx, key, []byte(self.Name)) == nil {
			registered = true
			pause = registerEvery
		}
	}
	if registered {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveTimeout)
		defer cancel()
		_ = bucket.Delete(ctx, key) // failing that, a census does
	}
}

func readRegister(ctx context.Context, bucket backing.Bucket) (all []registration, err error) {
	err = backing.Walk(ctx, bucket, registerPrefix, "", func(e backing.Entry) error {
		boot, escaped, found := strings.Cut(strings.TrimPrefix(e.Key, registerPrefix), "-")
		peer, malformed := url.QueryUnescape(escaped)
		if found && malformed == nil {
			all = append(all, registration{e.Key, boot, peer, e.Modified})
		}
		return nil
	})
	return all, err
}
