package test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// replicaOf returns the endpoint of a perfect replica. It has whatever the original has, but a node's tokens stay with it.
func replicaOf(t *testing.T, endpoint string) string {
	original, err := url.Parse(endpoint)
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(original)
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && !strings.Contains(r.URL.Path, "/probe/") {
			t.Errorf("%s was written to the replica", r.URL.Path)
		}
		if !strings.Contains(r.URL.Path, "/probe/token-") {
			proxy.ServeHTTP(w, r)
			return
		}
		w.Header().Set("ETag", `"1"`)
	}))
	t.Cleanup(replica.Close)
	return replica.URL
}

func TestANodeWithAReplicaOfTheBucketExits(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t)
	gateway(c, 0).makeBucket(t)
	strays := []stray{strayLike(t, c, "gateway-1"), strayLike(t, c, "catalog-2")}
	inject(t, c, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Kill, Names: []string{"gateway-1"}})
	inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Kill, Names: []string{"catalog-2"}})
	replica := replicaOf(t, c.Backing.Endpoint)
	for _, s := range strays {
		for i, arg := range s.args {
			if arg == c.Backing.Endpoint {
				s.args[i] = replica
			}
		}
		s.expectExit(t, nil, "a copy of the bucket", replica)
	}
	must(t, gateway(c, 0).put(t.Context(), "key", []byte("value")))
	expectNoCrashes(t, c)
}

func TestAStoreThatHasLostItsEpochsRefusesWritesUntilItIsRestored(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t)
	e := gateway(c, 0)
	e.makeBucket(t)
	data := randomBytes(mb)
	must(t, e.put(t.Context(), "key", data))
	lose(t, c, storedKeys(t, c, c.Backing.Bucket, "epochs/")...)
	if err := e.put(t.Context(), "refused", nil); httpStatus(err) != http.StatusServiceUnavailable {
		t.Errorf("a write to a bucket without an id: %v", err)
	}
	must(t, e.holds(t.Context(), "key", data))

	inject(t, c, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Kill, Count: labapi.All})
	inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Kill, Count: labapi.All})
	restoreOnPurpose(t, c)
	must(t, c.API.Heal(t.Context()))
	e.eventuallyHolds(t, "key", data)
	labtest.Eventually(t, patience, func() error { return e.put(t.Context(), "new", nil) })
	expectNoCrashes(t, c)
}
