package store_test

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"mayfly/internal/datapath/writing"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
)

// backloggedTier has each body wait a second for its turn at the bucket.
type backloggedTier struct {
	storetest.Tier
	sent *int
}

func (t backloggedTier) Write(ctx context.Context, blob stripe.Blob, by writing.Options, body io.Reader) error {
	data, err := io.ReadAll(body)
	time.Sleep(time.Second)
	if err == nil && by.MayCommit != nil {
		err = by.MayCommit(ctx)
	}
	if err != nil {
		return err
	}
	*t.sent++
	return t.Tier.Write(ctx, blob, by, bytes.NewReader(data))
}

func TestAPutThatLosesItsRaceInLineSendsTheBucketNothing(t *testing.T) {
	run(t, func(f fixture) {
		var sent int
		tier := backloggedTier{storetest.Tier{Bucket: f.Backing, Direct: f.direct}, &sent}
		slow := storetest.NewGateway(store.Config{Catalog: f.Catalog, CommitLog: f.CommitLog, Tier: tier, Secret: "secret"})
		ifAbsent := object.Condition{NoneMatch: []string{object.Any}}
		rival := time.AfterFunc(time.Second/2, func() { f.write("contested", large(1)) })
		defer rival.Stop()
		_, err := slow.Put(f.t.Context(), f.b, "contested", object.Attributes{}, ifAbsent, storetest.Body(large(2)))
		f.want(err, object.ErrPreconditionFailed)
		_, err = slow.Put(f.t.Context(), f.b, "free", object.Attributes{}, ifAbsent, storetest.Body(large(3)))
		f.want(err, nil)
		if sent != 1 {
			f.t.Errorf("%d bodies were sent", sent)
		}
		f.holds("contested", large(1))
		f.holds("free", large(3))
	})
}
