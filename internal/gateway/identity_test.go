package gateway

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/catalog/memkv"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/member/etcdtest"
	"mayfly/internal/metadata/member/memberclient"
)

func startCatalog(t *testing.T) (address string, store identity.Store) {
	etcd := etcdtest.Start(t)
	members, listErr := etcd.MemberList(t.Context())
	store, err := identity.InCatalog(t.Context(), etcd)
	if err := errors.Join(listErr, err); err != nil {
		t.Fatal(err)
	}
	return strings.TrimPrefix(members.Members[0].ClientURLs[0], "http://"), store
}

func TestAStartingGatewayOutlivesAWrongAddressThatAnswersFirst(t *testing.T) {
	ours, inBucket := startCatalog(t)
	theirs, _ := startCatalog(t)
	for _, c := range []struct {
		addresses []string
		want      error
	}{{[]string{ours, theirs}, nil}, {[]string{theirs}, identity.ErrMismatch}} {
		var reachable atomic.Bool
		etcd, err := memberclient.New(memberclient.Config{Endpoints: c.addresses, Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if address == ours && !reachable.Load() {
				return nil, net.ErrClosed
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer etcd.Close()
		inquiry := identity.Inquiry{Members: etcd, Addresses: len(c.addresses)}
		first := inquiry.AwaitCatalog(t.Context())
		reachable.Store(true)
		found, err := inquiry.AwaitCatalogOf(t.Context(), inBucket)
		if first.Is(inBucket) || !errors.Is(err, c.want) || err == nil && !found.Is(inBucket) {
			t.Errorf("with %v, first %v answered, and then %v: %v", c.addresses, first, found, err)
		}
	}
}

func TestAFailedProofEndsNoGatewayThatHasSeenALaterState(t *testing.T) {
	for rebuiltTo, exits := range map[uint64]bool{9: true, 5: false} {
		g := &gateway{catalog: catalog.New(memkv.New())}
		seen := catalog.Head{Epoch: 1, Ready: true, Position: catalog.Position{Number: 9}}
		rebuilt := catalog.Head{Epoch: 2, Ready: true, Position: catalog.Position{Number: rebuiltTo}, Opening: catalog.Opening{Number: rebuiltTo, Nonce: 1}}
		opened := g.catalog.Move(t.Context(), catalog.Head{}, seen)
		_, read := g.catalog.Snapshot(t.Context())
		if err := errors.Join(opened, read, g.catalog.Move(t.Context(), seen, rebuilt)); err != nil {
			t.Fatal(err)
		}
		if g.mustExit(t.Context(), identity.ErrUnseen) != exits {
			t.Errorf("after a rebuild up to entry %d of 9, it exits: %v", rebuiltTo, !exits)
		}
	}
}
