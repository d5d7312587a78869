package etcdkv

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/catalog"
	"mayfly/internal/sleep"
)

const (
	// A watch that brings more than floodBytes in a second rests for floodRest. The
	// catalog is being rebuilt, or is busy enough without telling every gateway.
	floodBytes = 256 << 10
	floodRest  = 20 * time.Second
	// watchLife ends a watch that may be stuck: one that resumes on a rebuilt catalog
	// waits for revisions that are far off.
	watchLife = 30 * time.Second
)

// Watch implements catalog.Feed.
func (kv *KV) Watch(ctx context.Context, r catalog.Range, changed func(catalog.Pair)) {
	for rest := time.Duration(0); sleep.For(ctx, rest); {
		if rest = retryPause; kv.watchAWhile(ctx, r, changed) {
			rest = floodRest
		}
	}
}

func (kv *KV) watchAWhile(ctx context.Context, r catalog.Range, changed func(catalog.Pair)) (flooded bool) {
	ctx, cancel := context.WithTimeout(ctx, watchLife)
	defer cancel()
	since, bytes := time.Now(), 0
	// Without deletes: clearing a whole catalog is one revision, and so would be one message.
	for news := range kv.client.Watch(ctx, kv.prefix+r.From, clientv3.WithRange(kv.prefix+r.To), clientv3.WithFilterDelete()) {
		if time.Since(since) > time.Second {
			since, bytes = time.Now(), 0
		}
		for _, event := range news.Events {
			bytes += len(event.Kv.Key) + len(event.Kv.Value)
			changed(catalog.Pair{Key: string(event.Kv.Key[len(kv.prefix):]), Value: event.Kv.Value})
		}
		if bytes > floodBytes {
			return true
		}
	}
	return false
}
