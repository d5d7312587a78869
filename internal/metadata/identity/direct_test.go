package identity_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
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
