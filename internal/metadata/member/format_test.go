package member

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"mayfly/internal/backing"
	"mayfly/internal/backing/backingtest"
	"mayfly/internal/cluster/network"
	"mayfly/internal/metadata/identity"
	"mayfly/internal/metadata/member/handover"
)

func TestMembersOfTwoFormatsTakeEachOtherForSilent(t *testing.T) {
	plain, err := network.New(network.Config{}, "127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	m, err := New(Config{Name: "a", Members: map[string]string{"a": "127.0.0.1:1"}, ClientAddress: "127.0.0.1:2", Network: plain, Servers: backingtest.New()})
	if err != nil {
		t.Fatal(err)
	}
	defer m.polls.CloseIdleConnections()
	own, _ := json.Marshal(m.Status())
	var asOlderMembersRead struct{ Name string }
	if err := json.Unmarshal(own, &asOlderMembersRead); err != nil || asOlderMembersRead.Name == "a" {
		t.Errorf("an older member would accept %s: %v", own, err)
	}
	ofFormat := func(format int) string {
		s := m.Status()
		s.Format = format
		status, _ := json.Marshal(s)
		return string(status)
	}
	for status, accepted := range map[string]bool{
		string(own): true, `{"name": "a", "led": true}`: false, ofFormat(identity.StoreFormat - 1): false, ofFormat(identity.StoreFormat + 1): false,
	} {
		other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(status)) }))
		_, err := m.ask(t.Context(), strings.TrimPrefix(other.URL, "http://"))
		other.Close()
		if (err == nil) != accepted {
			t.Errorf("%s gives %v", status, err)
		}
	}
}

func TestAnOlderStoreIsLeftAloneIfThisVersionCannotUseItsBucket(t *testing.T) {
	plain, err := network.New(network.Config{}, "127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	bucket, logger := backingtest.New(), slog.New(slog.DiscardHandler)
	m, err := New(Config{
		Name: "a", Members: map[string]string{"a": "127.0.0.1:1"}, Network: plain, Bucket: handover.NewWatch(bucket, logger), Servers: bucket, TakeOver: true, Logger: logger,
		ClientAddress: "127.0.0.1:2",
		Examine:       func(context.Context) error { return backing.ErrUnchecked },
	})
	if err == nil {
		err = bucket.Put(t.Context(), "epochs/4294967294", backing.AnyEncryption, []byte(`{"format": 2, "store": "OLD", "epoch": 1}`))
	}
	if err != nil {
		t.Fatal(err)
	}
	var ctx context.Context
	ctx, m.fail = context.WithCancelCause(t.Context())
	_, _ = m.recordEpoch(ctx, []Status{{Name: "a", Highest: 1}}, func() bool { return true })
	epochs, err := identity.ReadEpochs(t.Context(), bucket)
	if err != nil || epochs.Last.Format != 2 || !errors.Is(context.Cause(ctx), backing.ErrUnchecked) {
		t.Errorf("the store has format %d, and the member ends with %v: %v", epochs.Last.Format, context.Cause(ctx), err)
	}
}

func TestMembersElsewhereDoNotFollowTheFirstReleaseUnasked(t *testing.T) {
	first := EpochRecord{Epoch: 1, Members: []string{"a"}}
	elsewhere := EpochRecord{Members: []string{"a"}, Addresses: []string{"192.0.2.1:2380"}}
	if mayFollow(first, elsewhere, false) == nil {
		t.Error("they may, although nothing shows that the old members have ended")
	}
	if err := mayFollow(first, elsewhere, true); err != nil {
		t.Errorf("on the operator's word: %v", err)
	}
}
