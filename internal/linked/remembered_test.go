package linked

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/awsendpoint"
	"mayfly/internal/base/knownissue"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// immutableSite returns how to start a gateway's link. All share one catalog, and a bucket that can be away.
func immutableSite(t *testing.T, away *atomic.Bool) (start func(prefixes ...string) *Bucket) {
	server := pipeTo(func(conn net.Conn) {
		defer conn.Close()
		if _, err := http.ReadRequest(bufio.NewReader(conn)); err == nil && !away.Load() {
			fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nETag: 1\r\nX-Amz-Meta-Name: caf\xe9\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
		}
	})
	first := linkTo(t, "http://bucket", server, nil)
	keepNotes(first)
	first.set.config.Shape = func(int64) stripe.Shape { return stripe.Shape{Data: 1, Rows: 1} }
	return func(prefixes ...string) *Bucket {
		b := linkTo(t, "http://bucket", server, nil)
		b.set.config = first.set.config
		b.ImmutablePrefixes = prefixes
		if err := b.declare(t.Context()); err != nil {
			t.Fatal(err)
		}
		return b
	}
}

func TestInAnOutageAGatewayLearnsAnImmutableObjectFromAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var away atomic.Bool
		start := immutableSite(t, &away)
		warmer, other := start("ref/"), start("ref/")
		other.set.config.Recall = func(_ context.Context, r Recollection) Recalled { return warmer.set.Recall(r) }
		warmed, err := warmer.Lookup(t.Context(), "ref/a")
		_, errB := warmer.Lookup(t.Context(), "ref/b")
		if err != nil || errB != nil {
			t.Fatal(err, errB)
		}
		away.Store(true)
		found, err := other.Lookup(t.Context(), "ref/a")
		if err != nil || found.Origin != warmed.Origin || found.Header.Get("X-Amz-Meta-Name") != "caf\xe9" {
			t.Errorf("got %+v, %v", found, err)
		}

		away.Store(false)
		start() // so the key may have been written
		start("ref/")
		away.Store(true)
		for range 2 {
			if _, err := other.Lookup(t.Context(), "ref/b"); !errors.Is(err, object.ErrUnavailable) {
				t.Errorf("what was remembered under an earlier declaration gives %v", err)
			}
			time.Sleep(handoverTime)
		}
	})
}

func TestAWarmObjectOutlastsTheGatewayThatLookedItUpBeforeAnOutage(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		var away atomic.Bool
		start := immutableSite(t, &away)
		warmer, other := start("ref/"), start("ref/")
		other.set.config.Recall = func(_ context.Context, r Recollection) Recalled { return warmer.set.Recall(r) }
		restarted := start("ref/")
		for _, b := range []*Bucket{warmer, other} {
			if _, err := b.Lookup(t.Context(), "ref/a"); err != nil {
				t.Fatal(err)
			}
			away.Store(true)
		}
		warmer = restarted
		_, failure = other.Lookup(t.Context(), "ref/a")
	})
	knownissue.Expect(t, "bugs/linked-warm-read-fails-in-an-outage.md", failure)
}

func TestARenewalKeepsAnObjectsIDOnceItsBucketHasVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var header atomic.Value
		header.Store("")
		b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
			defer conn.Close()
			if _, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
				fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nETag: 1\r\n%sContent-Length: 0\r\nConnection: close\r\n\r\n", header.Load())
			}
		}), nil)
		keepNotes(b)
		b.set.config.Shape = func(int64) stripe.Shape { return stripe.Shape{Data: 1, Rows: 1} }
		b.ImmutablePrefixes = []string{""}
		err := b.declare(t.Context())
		first, why := b.Lookup(t.Context(), "k")
		if err != nil || why != nil {
			t.Fatal(err, why)
		}
		header.Store("X-Amz-Version-Id: null\r\n")
		for range 3 {
			time.Sleep(refreshGap)
			if found, err := b.Lookup(t.Context(), "k"); err != nil || found.Origin != first.Origin {
				t.Errorf("got %+v, %v", found, err)
			}
		}
		time.Sleep(time.Second) // the last renewal ends
	})
}

func TestARestartDoesNotBeginTheHandoverOfPrefixesAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := immutableSite(t, new(atomic.Bool))
		start("old/")
		changed := start("ref/")
		go changed.Watch(t.Context(), "epochs/1", "STORE-ID")
		for _, over := range []bool{false, true} {
			time.Sleep(handoverTime * 2 / 3)
			if found, err := start("ref/").Lookup(t.Context(), "ref/a"); err != nil || found.Remembered() != over {
				t.Errorf("the handover is over: %v. A new gateway gets %+v, %v", over, found, err)
			}
		}
	})
}

func TestWhatAnotherGatewayRemembersDoesNotOutlastTheOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var away atomic.Bool
		b := immutableSite(t, &away)("ref/")
		b.set.config.Recall = func(context.Context, Recollection) Recalled { return Recalled{Header: "Etag=replaced"} }
		for _, want := range []string{"replaced", "1"} {
			away.Store(!away.Load())
			if found, err := b.Lookup(t.Context(), "ref/a"); err != nil || found.Version.ETag != want {
				t.Errorf("got %+v, %v, and want the ETag %s", found, err, want)
			}
		}
	})
}

func TestAGatewayThatStartsInAnOutageLearnsAnImmutableObjectFromAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var away atomic.Bool
		warmer := immutableSite(t, &away)("ref/")
		if _, err := warmer.Lookup(t.Context(), "ref/a"); err != nil {
			t.Fatal(err)
		}
		config := warmer.set.config
		config.Links = []Link{config.Links[0]}
		config.Links[0].ImmutablePrefixes = warmer.ImmutablePrefixes
		config.Recall = func(_ context.Context, r Recollection) Recalled { return warmer.set.Recall(r) }
		watching, stop := context.WithCancel(t.Context())
		defer time.Sleep(2 * awsendpoint.IdleLifetime) // a check that is stopped as it dials leaves its connection idle
		defer stop()
		start := func() *Bucket {
			set, err := New(t.Context(), config)
			if err != nil {
				t.Fatal(err)
			}
			b := set.Find("refs")
			go b.Watch(watching, "epochs/1", "STORE-ID")
			time.Sleep(time.Minute)
			return b
		}
		read := func(b *Bucket) error { // in the steps of a GET
			err := b.CheckPayer(t.Context(), nil)
			if err == nil {
				_, err = b.Lookup(t.Context(), "ref/a")
			}
			return err
		}
		earlier := start()
		away.Store(true)
		if err := read(earlier); err != nil {
			t.Fatalf("a gateway that started before the outage gets %v", err)
		}
		if err := read(start()); err != nil {
			t.Errorf("a gateway that started in the outage gets %v", err)
		}
		warmer.requesterPays.Store(true)
		if err := read(start()); statusOf(err) != http.StatusForbidden {
			t.Errorf("a reader that does not offer to pay gets %v", err)
		}
		config.Links[0].AccessKey, config.Links[0].SecretKey, config.Links[0].Anonymous = "another", "key", false
		if err := read(start()); !errors.Is(err, object.ErrUnavailable) {
			t.Errorf("a link with other credentials gets %v", err)
		}
	})
}

func TestWhatIsRememberedOfAnObjectIsRenewedWhileItIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var class atomic.Value
		var heads atomic.Int64
		b := linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
			defer conn.Close()
			if _, err := http.ReadRequest(bufio.NewReader(conn)); err == nil && class.Load() != "" {
				heads.Add(1)
				fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nETag: 1\r\nX-Amz-Storage-Class: %s\r\nContent-Length: 0\r\nConnection: close\r\n\r\n", class.Load())
			}
		}), nil)
		keepNotes(b)
		b.set.config.Shape = func(int64) stripe.Shape { return stripe.Shape{Data: 1, Rows: 1} }
		b.ImmutablePrefixes = []string{""}
		if err := b.declare(t.Context()); err != nil {
			t.Fatal(err)
		}
		var want, got string
		for _, now := range []string{"STANDARD", "STANDARD_IA", "", "GLACIER"} { // the third is an outage
			class.Store(now)
			heads.Store(0)
			want = cmp.Or(now, want)
			for range 70 {
				began := time.Now()
				found, err := b.Lookup(t.Context(), "k")
				if err != nil || time.Since(began) > 0 {
					t.Fatalf("a read took %v, and got %v", time.Since(began), err)
				}
				got = found.Header.Get("X-Amz-Storage-Class")
				time.Sleep(time.Second)
			}
			if got != want || now != "GLACIER" && heads.Load() > 2 {
				t.Errorf("after %d HEADs the class is %s, and not %s", heads.Load(), got, want)
			}
		}
	})
}

// changingBucket answers each request with a status and headers, or hangs up while those are empty.
type changingBucket struct {
	answer atomic.Value
	heads  atomic.Int64
}

// start runs a gateway's link until the test ends.
func (c *changingBucket) start(t *testing.T) *Bucket {
	c.answer.Store("200 OK")
	model := linkTo(t, "http://bucket", pipeTo(c.serve), nil)
	keepNotes(model)
	model.set.config.Shape = func(int64) stripe.Shape { return stripe.Shape{Data: 1, Rows: 1} }
	model.set.config.Links[0].ImmutablePrefixes = []string{""}
	set, err := New(t.Context(), model.set.config)
	if err != nil {
		t.Fatal(err)
	}
	b := set.Find("refs")
	go b.Watch(t.Context(), "epochs/1", "STORE-ID")
	t.Cleanup(func() { time.Sleep(2 * awsendpoint.IdleLifetime) })
	time.Sleep(time.Minute)
	return b
}

func (c *changingBucket) serve(conn net.Conn) {
	defer conn.Close()
	r, err := http.ReadRequest(bufio.NewReader(conn))
	if err != nil || c.answer.Load() == "" {
		return
	}
	if r.URL.Path == "/refs/epochs/1" { // the link itself is not turned away
		fmt.Fprint(conn, "HTTP/1.0 ", absence)
		return
	}
	if r.Method == http.MethodHead {
		c.heads.Add(1)
		time.Sleep(50 * time.Millisecond)
	}
	fmt.Fprintf(conn, "HTTP/1.1 %s\r\nETag: 1\r\nContent-Length: 0\r\nConnection: close\r\n\r\n", c.answer.Load())
}

// tagsOf takes the steps of a GET.
func tagsOf(t *testing.T, b *Bucket) (string, error) {
	if err := b.CheckPayer(t.Context(), nil); err != nil {
		return "", err
	}
	found, err := b.Lookup(t.Context(), "k")
	if err != nil {
		return "", err
	}
	return found.Header.Get(TagCount), nil
}

func TestRememberedHeadersAreAtMostTwoMinutesOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var bucket changingBucket
		b := bucket.start(t)
		for count, unread := range []time.Duration{0, 2 * time.Minute, 50 * time.Minute, 3 * time.Hour} {
			time.Sleep(unread - 2*time.Minute)
			bucket.answer.Store(fmt.Sprintf("200 OK\r\n%s: %d", TagCount, count))
			time.Sleep(2 * time.Minute)
			began := time.Now()
			if got, err := tagsOf(t, b); err != nil || got != fmt.Sprint(count) {
				t.Errorf("after %v a read counts %q tags, and not %d: %v", unread, got, count, err)
			}
			if warm := count > 0 && unread < time.Hour; warm && time.Since(began) > 0 {
				t.Errorf("after %v a read waited for %v", unread, time.Since(began))
			}
		}
		time.Sleep(61 * time.Minute)
		before := bucket.heads.Load()
		time.Sleep(time.Hour)
		if sent := bucket.heads.Load() - before; sent > 0 {
			t.Errorf("an idle link sent %d HEADs", sent)
		}
		bucket.answer.Store("")
		began := time.Now()
		if got, err := tagsOf(t, b); got != "3" || time.Since(began) > time.Second {
			t.Errorf("in an outage a read got %q and %v after %v", got, err, time.Since(began))
		}
	})
}

func TestARenewalThatFailsMakesNoAnswerYoung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var bucket changingBucket
		b := bucket.start(t)
		for _, answer := range []string{"200 OK", "503 Slow Down"} {
			time.Sleep(2 * inUseFor)
			bucket.answer.Store(answer)
			if _, err := tagsOf(t, b); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(5 * time.Second) // the renewal gives up
		bucket.answer.Store("200 OK\r\n" + TagCount + ": 1")
		time.Sleep(10 * time.Second)
		if got, err := tagsOf(t, b); got != "1" {
			t.Errorf("10 s after the bucket's return, a read gets an answer that is two hours old: %q, %v", got, err)
		}
	})
}

func TestAnOutageRevivesNoObjectThatTheBucketHasDenied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var bucket changingBucket
		b := bucket.start(t)
		for i, answer := range []string{"200 OK", "403 Forbidden", "500 Internal Server Error"} {
			bucket.answer.Store(answer)
			time.Sleep(2 * time.Minute)
			if _, err := tagsOf(t, b); (err == nil) != (i == 0) {
				t.Errorf("after the bucket's %s, a read gets %v", answer, err)
			}
		}
	})
}

func TestALinkWithOtherCredentialsLearnsNothingFromAnotherGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var away atomic.Bool
		start := immutableSite(t, &away)
		warmer, other := start("ref/"), start("ref/")
		other.AccessKey = "narrower"
		other.set.config.Recall = func(_ context.Context, r Recollection) Recalled { return warmer.set.Recall(r) }
		if _, err := warmer.Lookup(t.Context(), "ref/a"); err != nil {
			t.Fatal(err)
		}
		away.Store(true)
		if _, err := other.Lookup(t.Context(), "ref/a"); !errors.Is(err, object.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAGatewayRenewsAnOldAnswerBeforeItTellsAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var bucket changingBucket
		b := bucket.start(t)
		if _, err := tagsOf(t, b); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * inUseFor)
		bucket.answer.Store("403 Forbidden")
		if told := b.set.Recall(Recollection{Bucket: "refs", Place: b.root.String(), Key: "k", Declaration: b.declaration.Load().ID, AskedAs: b.signerName()}); told.Header != "" {
			t.Errorf("it tells %q of a denied object", told.Header)
		}
	})
}
