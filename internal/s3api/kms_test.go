package s3api_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing/backingtest"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

// oneKey is a bucket that has everything under one KMS key.
type oneKey struct {
	answer error
	asked  atomic.Int64
}

func (*oneKey) InUse() bool { return true }

func (*oneKey) ShareUse(context.Context) error { return nil }

func (k *oneKey) TryRead(context.Context, ...string) error {
	k.asked.Add(1)
	return k.answer
}

func (k *oneKey) KeyOf(ctx context.Context, segment string) (string, error) {
	return "one", k.TryRead(ctx, segment)
}

// twoKeys is a bucket whose default key is "old" only during underOld.
type twoKeys struct {
	old      sync.Map // its segments
	disabled atomic.Bool
}

func (*twoKeys) InUse() bool { return true }

func (*twoKeys) ShareUse(context.Context) error { return nil }

func (k *twoKeys) KeyOf(_ context.Context, segment string) (string, error) {
	if _, old := k.old.Load(segment); !old {
		return "new", nil
	}
	if k.disabled.Load() {
		return "", object.ErrKeyRefused
	}
	return "old", nil
}

func (k *twoKeys) TryRead(ctx context.Context, segments ...string) error {
	for _, segment := range segments {
		if _, err := k.KeyOf(ctx, segment); err != nil {
			return err
		}
	}
	return nil
}

func (k *twoKeys) underOld(s *site, write func()) {
	before := s.bucket.Keys()
	write()
	for _, key := range s.bucket.Keys() {
		if !slices.Contains(before, key) {
			k.old.Store(key, true)
		}
	}
}

func TestNoBytesOutlastAnEarlierDefaultKey(t *testing.T) {
	t.Parallel()
	keys := &twoKeys{}
	underKeys := func(c *s3api.Config) { c.KMS = keys }
	s, c := withBucket(t, underKeys)
	part := strings.Repeat("x", object.MinPartSize)
	send := func(p partCopy, number int) {
		c.do(fmt.Sprint("PUT ", p.upload, "&partNumber=", number), part).is("200")
	}
	middle, resumed, between := c.beginCopy("/bkt/middle"), c.beginCopy("/bkt/resumed"), c.beginCopy("/bkt/between")
	send(between, 1)
	keys.underOld(s, func() {
		c.do("PUT /bkt/tiny", "x").is("200")
		for _, p := range []partCopy{resumed, middle, between} {
			send(p, 2)
		}
	})
	send(middle, 1)
	send(middle, 3)
	send(resumed, 1)
	send(between, 3)
	middle.complete(part, part, part).is("200")
	keys.disabled.Store(true)

	later := s.gateway(underKeys, minutesLater(t), func(config *s3api.Config) {
		config.Store = store.New(store.Config{Catalog: catalog.New(s.kv), CommitLog: s.log, Tier: s.tier, Clock: config.Clock})
	})
	for _, look := range []string{"A: b", "X-Amz-Checksum-Algorithm: CRC32"} {
		s.gateway(underKeys).do("PUT /bkt/copy", "", "X-Amz-Copy-Source: bkt/middle", look).is(denied)
	}
	resumed.client, between.client = later, later
	resumed.complete(part, part).is(denied)
	between.complete(part, part, part).is(denied)
	between.client = c // to which the parts are new
	between.complete(part, part, part).is("200")
	later.beginCopy("/bkt/copy").copyRange(1, "/bkt/middle", len(part), 1).is(denied)
	for _, read := range []string{"middle?partNumber=2", "between?partNumber=2", "tiny"} {
		later.do("GET /bkt/"+read, "").is(denied)
	}
}

// bothKeys can refuse the new key too.
type bothKeys struct {
	twoKeys
	allDisabled atomic.Bool
}

func (k *bothKeys) TryRead(ctx context.Context, segments ...string) error {
	if k.allDisabled.Load() {
		return object.ErrKeyRefused
	}
	return k.twoKeys.TryRead(ctx, segments...)
}

func TestAKeyThatIsEnabledAgainFreesNoBytesOfAnother(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		keys := &bothKeys{}
		underKeys := func(c *s3api.Config) { c.KMS = keys }
		s, c := withBucket(t, underKeys)
		part := strings.Repeat("x", object.MinPartSize)
		p := c.beginCopy("/bkt/k")
		c.do("PUT "+p.upload+"&partNumber=1", part).is("200")
		keys.underOld(s, func() { c.do("PUT "+p.upload+"&partNumber=2", part).is("200") })
		c.do("PUT "+p.upload+"&partNumber=3", part).is("200")
		p.complete(part, part, part).is("200")
		keys.disabled.Store(true)
		keys.allDisabled.Store(true)

		later := s.gateway(underKeys, minutesLater(t))
		later.do("GET /bkt/k?partNumber=1", "").is(denied)
		keys.allDisabled.Store(false)
		time.Sleep(2 * time.Second) // until the bucket is asked again
		later.do("GET /bkt/k", "", fmt.Sprintf("Range: bytes=%d-%[1]d", len(part))).is(denied)
	})
}

func minutesLater(t *testing.T) func(*s3api.Config) {
	return func(c *s3api.Config) { c.Clock = backingtest.ClockAhead(t, 3*time.Minute) }
}

func TestNoOldBytesAreServedOrCopiedOnceTheirKeyIsRefused(t *testing.T) {
	large := strings.Repeat("x", 100_000)
	for answer, want := range map[error]string{nil: "200", object.ErrUnavailable: "200", object.ErrKeyRefused: "403 AccessDenied"} {
		key := &oneKey{answer: answer}
		underKey := func(c *s3api.Config) { c.KMS = key }
		s, c := withBucket(t, underKey)
		upload := c.begin()
		c.do("PUT "+upload+"&partNumber=1", large).is("200")
		for name, content := range map[string]string{"large": large, "tiny": "x"} {
			c.do("PUT /bkt/"+name, content).is("200")
			c.do("GET /bkt/"+name, "").holds(content)
		}
		if n := key.asked.Load(); n != 0 {
			t.Errorf("reads of new objects asked the bucket %d times", n)
		}
		wantOfWrite := want
		if answer == object.ErrUnavailable {
			wantOfWrite = "503 ServiceUnavailable"
		}
		c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: bkt/large").is(wantOfWrite)

		later := s.gateway(underKey, minutesLater(t))
		for _, name := range []string{"large", "tiny"} {
			later.do("GET /bkt/"+name, "").is(want)
			later.do("HEAD /bkt/"+name, "").is("200")
			later.do("PUT "+upload+"&partNumber=2", "", "X-Amz-Copy-Source: bkt/"+name).is(want)
		}
		s.gateway(underKey, minutesLater(t)).do("POST "+upload, chosen(1, large)).is(wantOfWrite)
	}
}

// An agent serves bytes from its disk for as long as their ticket is renewed.
func TestNoTicketIsRenewedOnceItsKeyIsRefused(t *testing.T) {
	for answer, want := range map[error]string{nil: "200", object.ErrUnavailable: "200", object.ErrKeyRefused: denied} {
		underKey := func(c *s3api.Config) { c.KMS = &oneKey{answer: answer} }
		s := newSite(t)
		text := ticketForBob(s.gateway(servesAgents, underKey))
		s.gateway(servesAgents, underKey, minutesLater(t)).as("bob").do("POST "+protocol.RenewPath, text).is(want)
	}
}

func TestNoLinkedBytesAreServedOnceTheirKeyIsRefused(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, "plain") {
			w.Header().Set(object.EncryptionHeader, "aws:kms")
		}
		// Only the question is refused. Other reads stand for those that memory would serve.
		refuse := r.Header.Get("Range") == "bytes=0-0" && !strings.HasSuffix(r.URL.Path, "enabled")
		if refuse {
			w.WriteHeader(http.StatusBadRequest)
			io.WriteString(w, "<Error><Code>KMS.DisabledException</Code></Error>")
		}
		return refuse
	})
	later := c.site.gateway(minutesLater(t), func(config *s3api.Config) { config.Linked = c.links })
	for key, want := range map[string]string{"plain": "200", "enabled": "200", "disabled": "403 AccessDenied", "fixed/disabled": "403 AccessDenied"} {
		c.direct.do("PUT /refs/"+key, "bytes").is("200")
		c.do("GET /refs/"+key, "").is("200")
		later.do("GET /refs/"+key, "").is(want)
		later.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: refs/"+key).is(want)
	}

	withLinks := func(config *s3api.Config) { config.Linked = c.links }
	for key, want := range map[string]string{"large/plain": "200", "large/disabled": denied} {
		c.direct.do("PUT /refs/"+key, strings.Repeat("x", 100_000)).is("200")
		begun := c.site.gateway(withLinks, servesAgents).do("GET /refs/"+key, "", protocol.HolderHeader+": ada").is("200")
		resumed := c.site.gateway(withLinks, servesAgents, minutesLater(t))
		resumed.do("POST "+protocol.ResumePath, begun.header.Get(protocol.TicketHeader), fromTheStart).is(want)
	}
}

func TestATinyObjectOfAnEarlierReleaseIsRefusedWithTheKeyOfTheLog(t *testing.T) {
	t.Parallel()
	s, earlier := withBucket(t) // it keeps tiny objects in the log
	earlier.do("PUT /bkt/tiny", "x").is("200")
	for answer, want := range map[error]string{nil: "200", object.ErrKeyRefused: denied} {
		s.gateway(minutesLater(t), func(c *s3api.Config) { c.KMS = &oneKey{answer: answer} }).do("GET /bkt/tiny", "").is(want)
	}
}

// slowTier takes minutes over each body.
type slowTier struct{ store.Tier }

func (t slowTier) Write(ctx context.Context, blob stripe.Blob, by store.Writer, body io.Reader) error {
	time.Sleep(3 * time.Minute)
	return t.Tier.Write(ctx, blob, by, body)
}

func TestALongPutReplacesNothingWithBytesOfADisabledKey(t *testing.T) {
	for answer, want := range map[error]string{nil: "200", object.ErrKeyRefused: "503 ServiceUnavailable", object.ErrBusy: "503 ServiceUnavailable"} {
		synctest.Test(t, func(t *testing.T) {
			s := newSite(t)
			c := s.gateway()
			c.do("PUT /bkt", "").is("200")
			c.do("PUT /bkt/k", "old").is("200")
			s.gateway(func(config *s3api.Config) {
				config.KMS = &oneKey{answer: answer}
				config.Store = store.New(store.Config{Catalog: catalog.New(s.kv), CommitLog: s.log, Tier: slowTier{s.tier}})
			}).do("PUT /bkt/k", "new").is(want)
			if answer != nil {
				c.do("GET /bkt/k", "").holds("old")
			}
		})
	}
}

// slowKey takes longer over each answer than a read would wait.
type slowKey struct{ oneKey }

func (k *slowKey) TryRead(ctx context.Context, segments ...string) error {
	sleep.For(ctx, 3*time.Second)
	return k.oneKey.TryRead(ctx, segments...)
}

func TestACopyWaitsToHearWhetherItsKeyWorks(t *testing.T) {
	for answer, want := range map[error]string{nil: "200", object.ErrKeyRefused: denied} {
		synctest.Test(t, func(t *testing.T) {
			c := newSite(t).gateway(func(c *s3api.Config) { c.KMS = &slowKey{oneKey{answer: answer}} })
			c.do("PUT /bkt", "").is("200")
			c.do("PUT /bkt/k", "bytes").is("200")
			c.do("PUT /bkt/copy", "", "X-Amz-Copy-Source: bkt/k").is(want)
			time.Sleep(time.Minute)
		})
	}
}

func TestACopyIsKeptAliveTenSecondsAfterItsArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t)
		c := s.gateway()
		c.do("PUT /bkt", "").is("200")
		c.do("PUT /bkt/k", "bytes").is("200")
		slow := s.gateway(func(config *s3api.Config) {
			config.KMS = &slowKey{}
			config.Store = store.New(store.Config{Catalog: catalog.New(s.kv), CommitLog: s.log, Tier: slowTier{s.tier}})
		})
		sent := time.Now()
		begun, err := slow.http.Do(slow.request("PUT /bkt/copy", "", "X-Amz-Copy-Source: bkt/k", "X-Amz-Checksum-Algorithm: SHA1"))
		must(t, err)
		if took := time.Since(sent); took != 10*time.Second {
			t.Errorf("its answer began after %v", took)
		}
		read(t, "the copy", begun).is("200")
	})
}

func TestARenameReplacesNothingWithBytesOfADisabledKey(t *testing.T) {
	underKey := func(c *s3api.Config) { c.KMS = &oneKey{answer: object.ErrKeyRefused} }
	s, c := withBucket(t, underKey)
	c.do("PUT /bkt?acl", "", "X-Amz-Grant-Read: id=bob", "X-Amz-Grant-Write: id=bob").is("200")
	c.do("PUT /bkt/old", strings.Repeat("x", 100_000), "X-Amz-Grant-Read: id=bob").is("200")
	c.do("PUT /bkt/sound", "sound").is("200")
	later := s.gateway(underKey, minutesLater(t))
	later.rename("old", "sound").is("403 AccessDenied")
	later.as("bob").rename("old", "sound").is("403 AccessDenied")
	later.rename("absent", "sound").is("404 NoSuchKey")
	later.do("HEAD /bkt/sound", "").has("ETag: " + etagOf("sound"))
}

func TestALinkedTicketEndsOnceTheBucketCannotAnswerForItsKey(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	var keyID atomic.Value
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set(object.EncryptionHeader, "aws:kms")
		w.Header().Set(object.EncryptionKeyHeader, keyID.Load().(string))
		return false
	})
	withLinks := func(config *s3api.Config) { config.Linked = c.links }
	for _, next := range []struct{ method, keyID, want string }{{"PUT", "old", "200"}, {"PUT", "new", denied}, {"DELETE", "old", denied}} {
		keyID.Store("old")
		path := "/refs/" + next.method + next.keyID
		c.direct.do("PUT "+path, strings.Repeat("x", 100_000)).is("200")
		var tickets []string
		for _, way := range []string{"A: b", `If-None-Match: "other"`} { // a first read is passed on, and a conditional one looked up
			read := c.site.gateway(withLinks, servesAgents).do("GET "+path, "", protocol.HolderHeader+": ada", way).is("200")
			tickets = append(tickets, read.header.Get(protocol.TicketHeader))
		}
		keyID.Store(next.keyID)
		c.direct.do(next.method+" "+path, "another")
		soon := func(config *s3api.Config) { config.Clock = backingtest.ClockAhead(t, 10*time.Second) }
		for _, text := range tickets {
			c.site.gateway(withLinks, servesAgents, soon).do("POST "+protocol.RenewPath, text).is("200")
			c.site.gateway(withLinks, servesAgents, minutesLater(t)).do("POST "+protocol.RenewPath, text).is(next.want)
		}
	}
}

func TestALinkedTicketOutlastsAnEmptySuccessorUnderItsKey(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set(object.EncryptionHeader, "aws:kms")
		w.Header().Set(object.EncryptionKeyHeader, "same")
		return false
	})
	withLinks := func(config *s3api.Config) { config.Linked = c.links }
	c.direct.do("PUT /refs/k", strings.Repeat("x", 100_000)).is("200")
	text := c.site.gateway(withLinks, servesAgents).do("GET /refs/k", "", protocol.HolderHeader+": ada").is("200").header.Get(protocol.TicketHeader)
	c.direct.do("PUT /refs/k", "").is("200")
	c.site.gateway(withLinks, servesAgents, minutesLater(t)).do("POST "+protocol.RenewPath, text).is("200")
}
