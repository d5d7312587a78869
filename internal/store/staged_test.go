package store_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/recovery/rebuild"
	"mayfly/internal/metadata/recovery/salvage"
	"mayfly/internal/object"
	"mayfly/internal/store"
	"mayfly/internal/store/storetest"
	"mayfly/internal/stripe"
	"mayfly/test/memnet"
)

// copyOf returns the bucket as it would be left if every node died now.
func copyOf(t *testing.T, bucket *backingtest.Fake) *backingtest.Fake {
	left := backingtest.New()
	for _, key := range bucket.Keys() {
		data, err := bucket.Get(t.Context(), key)
		must(t, errors.Join(err, left.Put(t.Context(), key, backing.AnyEncryption, data)))
	}
	return left
}

// rebuiltFrom returns a store that can only read, and what its rebuild has reported.
func (f fixture) rebuiltFrom(bucket backing.Bucket) (fixture, string) {
	var report strings.Builder
	c := catalog.New(memkv.New())
	f.want(rebuild.Recover(f.t.Context(), slog.New(slog.NewTextHandler(&report, nil)), c, bucket, 2), nil)
	f.Rig = &storetest.Rig{Gateway: storetest.NewGateway(store.Config{Catalog: c, Tier: storetest.Tier{Bucket: bucket}}), Catalog: c}
	return f, report.String()
}

func isSegment(key string) bool {
	_, is := stripe.ParseSegmentKey(key)
	return is
}

func TestNoReaderSeesAWriteBeforeItsBytesAreStored(t *testing.T) {
	run(t, func(f fixture) {
		old := f.write("k", large(1))
		f.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Op == "put" && isSegment(c.Key) {
				f.Backing.SetHook(nil)
				f.released()
				f.holds("k", large(1))
			}
			return backingtest.None
		})
		f.write("k", large(2))
		f.holds("k", large(2))
		f.released(old.Blobs...)
	})
}

func TestARebuildCancelsAndReportsAWriteWhoseBytesHaveNotArrived(t *testing.T) {
	run(t, func(f fixture) {
		f.write("k", large(1))
		var left *backingtest.Fake
		f.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
			if c.Op == "put" && isSegment(c.Key) {
				time.Sleep(time.Second)
				left = copyOf(f.t, f.Backing)
			}
			return backingtest.None
		})
		late := f.write("k", large(2)).Blobs[0].SegmentKeys()[0]
		rebuilt, report := f.rebuiltFrom(left)
		rebuilt.holds("k", large(1))
		rebuilt.released()
		f.want(left.Put(f.t.Context(), late, backing.AnyEncryption, large(2)), backing.ErrPlugged)
		if !strings.Contains(report, "cancelled") || !strings.Contains(report, "bucket=data key=k") {
			f.t.Errorf("the rebuild reported %q", report)
		}
	})
}

// The catalog dies before any entry has settled the write. Only S3 itself is trusted not to lose the segment as well.
func TestAWitnessedWriteWhoseSegmentIsLostDoesNotGiveWayToTheVersionBefore(t *testing.T) {
	run(t, func(f fixture) {
		f.write("k", large(1))
		acknowledged := f.write("k", large(2))
		left := copyOf(f.t, f.Backing)
		if !f.direct {
			f.want(left.Delete(f.t.Context(), acknowledged.Blobs[0].SegmentKeys()...), nil)
		}
		rebuilt, report := f.rebuiltFrom(left)
		if f.direct {
			rebuilt.holds("k", large(2))
			return
		}
		_, err := rebuilt.Get(f.t.Context(), f.b, "k")
		f.want(err, object.ErrInDoubt)
		rebuilt.holds(".salvaged/k/1", large(1)) // the log would be the same if the segment had gone to a copy of the bucket
		rebuilt.released()
		rebuilt.accountsAddUp()
		kept, _ := rebuilt.Head(f.t.Context(), f.b, ".salvaged/k/2")
		head, _ := rebuilt.Catalog.Head(f.t.Context())
		if kept.Content != acknowledged.Content || head.Objects != 3 || head.Bytes != 2*kept.Size+1 || !strings.Contains(report, "key=k") {
			f.t.Errorf("the second candidate is %+v, the head %+v, and the rebuild reported %q", kept, head, report)
		}
	})
}

func TestIntentsCanBeSettledWithoutWritingToTheBucket(t *testing.T) {
	run(t, func(f fixture) {
		f.write("k", large(1))
		left, ctx := copyOf(f.t, f.Backing), f.t.Context()
		c, head := catalog.New(memkv.New()), catalog.Head{Epoch: 1, Ready: true}
		f.want(c.Move(ctx, catalog.Head{}, head), nil)
		keys := left.Keys()
		for _, key := range keys {
			data, _ := left.Get(ctx, key)
			if e, err := catalog.DecodeEntry(data); err == nil && strings.HasPrefix(key, "log/") {
				applied, err := c.Apply(ctx, head, []catalog.Entry{e})
				f.want(err, nil)
				head = applied.Head
			}
		}
		logged := head.Objects
		fates, err := rebuild.FindFates(ctx, c, head, left)
		f.want(err, nil)
		head, err = rebuild.SettleIntents(ctx, c, head, fates)
		found, _ := c.Lookup(ctx, f.b, "k")
		if err != nil || logged != 0 || head.Objects != 1 || found.Version == nil || !slices.Equal(left.Keys(), keys) {
			f.t.Errorf("%d objects became %d (%v), and the bucket has the keys %q", logged, head.Objects, err, left.Keys())
		}
	})
}

// The first write's intent is left open, since the entry that settled it is lost. It must not take effect again.
func TestSalvageKeepsTheVersionsOfIntentsAsCandidates(t *testing.T) {
	run(t, func(f fixture) {
		ctx := f.t.Context()
		f.write("k", large(1))
		f.released()
		settling, err := f.Catalog.Head(ctx)
		f.want(err, nil)
		f.write("k", large(2))
		left := copyOf(f.t, f.Backing)
		f.want(left.Delete(ctx, fmt.Sprintf("log/%020d", settling.Number), fmt.Sprintf("log-copies/%020d", settling.Number)), nil)

		salvaged, err := salvage.Read(ctx, left)
		f.want(err, nil)
		doubts := salvaged.Doubts
		f.want(salvaged.Accept(ctx, func() error { return nil }), nil)
		rebuilt, _ := f.rebuiltFrom(left)
		_, err = rebuilt.Get(ctx, f.b, "k")
		f.want(err, object.ErrInDoubt)
		if len(doubts) != 1 || len(doubts[0].Candidates) != 2 {
			f.t.Fatalf("in doubt are %+v", doubts)
		}
		rebuilt.holds(doubts[0].Candidates[0], large(1))
		rebuilt.holds(doubts[0].Candidates[1], large(2))
	})
}

func TestACatalogThatIsAheadOfItsLogIsNotTakenForDamaged(t *testing.T) {
	run(t, func(f fixture) {
		u := f.upload()
		u.completes(nil, u.send(1, fullPart(1)), u.send(2, large(2)))
		snapshot, err := f.Catalog.Snapshot(f.t.Context())
		f.want(err, nil)
		unsettled, _ := snapshot.Unsettled(f.t.Context())
		lost, _ := snapshot.BlobsIn(f.t.Context(), stripe.Minutes{}, nil)
		proof, err := rebuild.Prove(f.t.Context(), f.Catalog, f.Backing)
		if len(unsettled) != 1 || lost != 0 || err != nil || !proof.Rebuilds {
			f.t.Errorf("with %d intents unsettled, %d records count as lost, and the proof is %+v, %v", len(unsettled), lost, proof, err)
		}
	})
}

// headsAt is a bucket whose HEADs go to another.
type headsAt struct {
	backing.Bucket
	other backing.Bucket
}

func (b headsAt) Head(ctx context.Context, key string, required object.Encryption) (int64, error) {
	return b.other.Head(ctx, key, required)
}

// The bucket holds every segment, and has encrypted none.
func TestARebuildCancelsAPartThatLacksItsEncryption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := memnet.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Length", "1000000") }))
		plain := backing.NewS3(backing.Config{
			Endpoint: server.URL, Region: "us-east-1", Bucket: "b", Stall: time.Minute, Dial: memnet.Dial,
			Credentials: credentials.NewStaticCredentialsProvider("key", "secret", ""),
		})
		for encryption, want := range map[object.Encryption]int{{}: 1, {Algorithm: "AES256"}: 0} {
			f := fixture{Rig: storetest.New(t), t: t}
			f.b = f.makeBucket("data")
			u := f.upload()
			var left *backingtest.Fake
			f.Backing.SetHook(func(c backingtest.Call) backingtest.Fault {
				for isSegment(c.Key) && left == nil {
					if intents, _, _ := f.KV.Scan(t.Context(), catalog.Query{Range: catalog.Range{From: "i", To: "j"}, Limit: 1}); len(intents) > 0 {
						left = copyOf(t, f.Backing)
					}
					time.Sleep(time.Millisecond)
				}
				return backingtest.None
			})
			body := storetest.Body(large(1))
			body.Encryption = encryption
			_, err := f.PutPart(t.Context(), f.b, "k", u.id, 1, body)
			must(t, err)
			rebuilt, _ := f.rebuiltFrom(headsAt{left, plain})
			if _, parts, _, err := rebuilt.Parts(t.Context(), f.b, "k", u.id, 0, 10); err != nil || len(parts) != want {
				t.Errorf("with the encryption %v, %d parts are listed: %v", encryption, len(parts), err)
			}
		}
	})
}
