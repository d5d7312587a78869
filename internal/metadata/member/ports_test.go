package member

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// etcd is stood in for. Version 3.7.4 means to send this 403, but by a slip of its own breaks the connection instead.
func TestAMessageToAPreviousIdentityIsNeverForbidden(t *testing.T) {
	var m Member
	var life incarnation
	life.server.Store(&server{peers: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "cannot process message to mismatch member", http.StatusForbidden)
	})})
	m.incarnation.Store(&life)
	for _, path := range []string{rafthttp.RaftPrefix, rafthttp.RaftSnapshotPrefix} {
		answer := httptest.NewRecorder()
		m.servePeer(answer, httptest.NewRequest(http.MethodPost, path, nil))
		if answer.Code != http.StatusMisdirectedRequest {
			t.Errorf("%s answers %d, and a 403 would stop the sender", path, answer.Code)
		}
	}
}
