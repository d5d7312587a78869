package etcdnode

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"mayfly/internal/cluster/network"
)

func TestMembersOfTwoFormatsTakeEachOtherForSilent(t *testing.T) {
	plain, err := network.New(network.Config{}, "127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	m, err := New(Config{Name: "a", Members: map[string]string{"a": "127.0.0.1:1"}, ClientAddress: "127.0.0.1:2", Network: plain})
	if err != nil {
		t.Fatal(err)
	}
	defer m.polls.CloseIdleConnections()
	own, _ := json.Marshal(m.Status())
	var asOlderMembersRead struct{ Name string }
	if err := json.Unmarshal(own, &asOlderMembersRead); err != nil || asOlderMembersRead.Name == "a" {
		t.Errorf("an older member would accept %s: %v", own, err)
	}
	for status, accepted := range map[string]bool{string(own): true, `{"name": "a", "led": true}`: false, `{"member": "a", "format": 4}`: false} {
		other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte(status)) }))
		_, err := m.ask(t.Context(), strings.TrimPrefix(other.URL, "http://"))
		other.Close()
		if (err == nil) != accepted {
			t.Errorf("%s gives %v", status, err)
		}
	}
}
