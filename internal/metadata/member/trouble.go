package member

import (
	"context"
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/member/handover"
	"mayfly/internal/metadata/member/memberclient"
)

// watchBucket looks at the bucket every watchEvery, whether this member leads or not. It answers
// challenges, ends the process if its epoch has been replaced, and says when it cannot use the bucket.
func (l *incarnation) watchBucket(ctx context.Context, s *server) {
	client := s.localClient()
	defer client.Close()
	published := false // an earlier process may have left a note under this name
	for next := time.Now(); sleep.For(ctx, time.Until(next)); {
		next = time.Now().Add(watchEvery)
		err := l.lookAtBucket(ctx, client)
		if errors.Is(err, errSecondCatalog) {
			l.member.fail(err)
			return
		}
		if ctx.Err() != nil {
			return
		}
		changed := l.member.noteBucket(err)
		if changed || !published {
			published = l.publishTrouble(ctx, client) == nil
		}
	}
}

func (l *incarnation) lookAtBucket(ctx context.Context, etcd clientv3.KV) error {
	bucket := l.member.cfg.Bucket
	err := handover.OutlastRefusals(ctx, watchEvery, func() error { return l.defend(ctx, etcd) })
	if err != nil || !bucket.InDoubt() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, history.RequestLimit)
	defer cancel()
	return bucket.Check(ctx) // a bucket that can be listed may still refuse writes
}

// noteBucket records how the last look at the bucket ended, and logs a change.
func (m *Member) noteBucket(err error) (changed bool) {
	var trouble string
	if err != nil {
		trouble = err.Error()
	}
	before := m.bucketTrouble.Swap(&trouble)
	changed = (*before == "") != (trouble == "")
	if changed && err != nil {
		m.cfg.Logger.Error("this member cannot use the bucket", "error", err)
	} else if changed {
		m.cfg.Logger.Info("this member can use the bucket again")
	}
	return changed
}

// publishTrouble leaves a note in the catalog for `mayfly status`, or takes it away.
func (l *incarnation) publishTrouble(ctx context.Context, etcd clientv3.KV) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	key := memberclient.NoBucketPrefix + l.member.cfg.Name
	note := clientv3.OpDelete(key)
	if trouble := l.member.Status().BucketTrouble; trouble != "" {
		note = clientv3.OpPut(key, trouble)
	}
	_, err := etcd.Do(ctx, note)
	return err
}

// publishLoss is the leader's duty. It tells `mayfly status` and `mayfly salvage` which records no member can get.
func (l *incarnation) publishLoss(ctx context.Context, s *server) {
	client := s.localClient()
	defer client.Close()
	for published := "whatever the last leader said"; sleep.For(ctx, noteEvery); {
		loss := s.records.Loss()
		note := clientv3.OpDelete(memberclient.LossKey)
		if loss != "" {
			note = clientv3.OpPut(memberclient.LossKey, loss)
		}
		if loss == published {
			continue
		}
		if _, err := client.Do(ctx, note); err == nil {
			published = loss
		}
	}
}
