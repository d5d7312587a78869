package identity_test

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/metadata/identity"
)

func TestOnlyANodeThatCanReachNothingButS3IsDirect(t *testing.T) {
	const owner, aws = "111122223333", "https://s3.eu-west-1.amazonaws.com"
	for _, c := range []struct {
		flags  backing.Flags
		roots  string
		whyNot string
	}{
		{flags: backing.Flags{BackingOwner: owner}},
		{flags: backing.Flags{BackingOwner: owner, BackingEndpoint: []string{aws}}},
		{flags: backing.Flags{BackingIsS3: true, BackingEndpoint: []string{"http://127.0.0.1:9200"}}},
		{flags: backing.Flags{}, whyNot: "--backing-owner"},
		{flags: backing.Flags{BackingOwner: owner}, roots: "/home/me/proxy.pem", whyNot: "SSL_CERT_FILE"},
		{flags: backing.Flags{BackingOwner: owner, BackingEndpoint: []string{"https://s3.example.com"}}, whyNot: "not AWS's own"},
		{flags: backing.Flags{BackingOwner: owner, BackingEndpoint: []string{"http://s3.amazonaws.com"}}, whyNot: "TLS"},
		{flags: backing.Flags{BackingOwner: owner, BackingEndpoint: []string{aws, "https://s3.example.com"}}, whyNot: "several servers"},
		{flags: backing.Flags{BackingOwner: owner, BackingBucket: "arn:aws:s3::111122223333:accesspoint/mfzwi23gnjvgw.mrap"}, whyNot: "access point"},
		{flags: backing.Flags{BackingOwner: owner, BackingBucket: "store-hrzrlukc5m36ft7okagglf3gmwluquse1b-s3alias"}, whyNot: "access point"},
	} {
		t.Setenv("SSL_CERT_FILE", c.roots)
		t.Setenv("SSL_CERT_DIR", "")
		err := identity.CheckDirect(c.flags)
		if (err == nil) != (c.whyNot == "") || err != nil && !strings.Contains(err.Error(), c.whyNot) {
			t.Errorf("%+v: got %v, want %q", c.flags, err, c.whyNot)
		}
	}
}

func TestTwoDirectNodesTakeOneTripForASegmentAndOneForItsCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWriterWith(t, direct{gateway: true, leader: true})
		write := func() time.Duration {
			began := time.Now()
			must(t, w.store(t))
			must(t, w.commit(t))
			return time.Since(began)
		}
		for range 3 { // new connections wait for the guard
			write()
		}
		if took := write(); took >= 3*trip {
			t.Errorf("it takes %v, and a trip is %v", took, trip)
		}
	})
}

func startDirectNode(t *testing.T, a *address) *node {
	n := startNode(t, a)
	n.Qualify(backing.Flags{BackingIsS3: true}, slog.New(slog.DiscardHandler))
	return n
}

func TestABurstOfWritesWaitsForALookOnlyInTheWitnessedWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		name := addressOf(startServer(t, newStore(t)))
		for n, want := range map[*node]time.Duration{startNode(t, name): 2, startDirectNode(t, name): 1} {
			began := time.Now()
			var writes errgroup.Group
			for range 8 {
				writes.Go(func() error { return n.Bucket.Put(t.Context(), "ab/segment", backing.AnyEncryption) })
			}
			must(t, writes.Wait())
			if trips := time.Since(began) / trip; trips != want {
				t.Errorf("it takes %d trips, want %d", trips, want)
			}
		}
	})
}

// The operator's word was wrong, as it is in a lab whose server is started on another disk.
func TestADirectNodeSendsNothingToTheSuccessorOfItsServer(t *testing.T) {
	for _, idle := range []time.Duration{0, 5 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			first, empty := startServer(t, newStore(t)), backingtest.New()
			name := addressOf(first)
			n := startDirectNode(t, name)
			time.Sleep(idle)
			first.web.Close()
			name.Store(startServer(t, empty))
			time.Sleep(time.Millisecond)
			if err := n.Bucket.Put(t.Context(), "ab/segment", backing.AnyEncryption); err == nil || len(empty.Keys()) > 0 {
				t.Errorf("after %v, the write gives %v, and the successor has %v", idle, err, empty.Keys())
			}
		})
	}
}
