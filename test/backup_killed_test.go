package test

// These tests kill a backup or an export at an exact request, by putting a proxy between it and the object server.

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"mayfly/internal/stripe"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// through returns the flag that sends a command's requests to a proxy. That passes on those which admit lets through, and denies the rest.
func (o operator) through(admit func(*http.Request) bool) (flag string) {
	server, err := url.Parse(o.c.Backing.Endpoint)
	must(o.t, err)
	forward := httputil.NewSingleHostReverseProxy(server)
	forward.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if admit(r) {
			forward.ServeHTTP(w, r)
		} else {
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	o.t.Cleanup(proxy.Close)
	return " --backing-endpoint " + proxy.URL
}

// killWhen runs a command until reached returns nil, and then sends it SIGKILL.
func (o operator) killWhen(arguments string, reached func() error) {
	command := o.command(arguments)
	must(o.t, command.Start())
	labtest.Eventually(o.t, patience, reached)
	must(o.t, command.Process.Kill())
	if command.Wait() == nil {
		o.t.Fatalf("%s finished before it was killed", arguments)
	}
}

func isSegment(key string) bool {
	_, is := stripe.ParseSegmentKey(key)
	return is
}

func TestAnExportThatMayOnlyReadOutlivesAKillAndTheBucketsFaults(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--max-instances=0", "--gateways=1")
	o, e := newOperator(t, c, "plain"), gateway(c, 0)
	e.makeBucket(t)
	objects := map[string][]byte{"large": randomBytes(40 * mb)}
	for i := range 12 {
		objects[fmt.Sprint("small/", i)] = randomBytes(50_000)
	}
	for key, data := range objects {
		must(t, e.put(t.Context(), key, data))
	}

	var firstSegment atomic.Value
	withoutOneSegment := o.through(func(r *http.Request) bool {
		if isSegment(strings.TrimPrefix(r.URL.Path, "/"+c.Backing.Bucket+"/")) {
			firstSegment.CompareAndSwap(nil, r.URL.Path)
		}
		if firstSegment.Load() == r.URL.Path {
			<-r.Context().Done()
		}
		return true
	})
	export := "export --backing-bucket " + c.Backing.Bucket + " s3://" + bucket
	o.killWhen(export+"/large out"+withoutOneSegment, func() error {
		partial, _ := filepath.Glob(o.dir + "/out/.mayfly-partial-*/*")
		if len(partial) == 1 && len(o.file(strings.TrimPrefix(partial[0], o.dir))) > 0 {
			return nil
		}
		return errors.New("no part of the object has been written")
	})
	if o.file("out/large") != nil {
		t.Error("half an object has its name")
	}

	readOnly := o.through(func(r *http.Request) bool {
		lists, reads := r.URL.Query().Has("list-type"), r.URL.RawQuery == "x-id=GetObject"
		if r.Method == http.MethodHead || r.Method == http.MethodGet && (lists || reads) {
			return true
		}
		t.Errorf("the export needs the right to %s %s", r.Method, r.URL)
		return false
	})
	o.run(export + "/large out" + readOnly)
	if left, err := os.ReadDir(o.dir + "/out"); len(left) != 1 || !bytes.Equal(o.file("out/large"), objects["large"]) {
		t.Errorf("the next export leaves %v (%v), or wrong bytes", left, err)
	}

	for _, accident := range []labapi.Action{labapi.Errors, labapi.Resets, labapi.LostReplies} {
		inject(t, c, labapi.Fault{Role: labapi.RoleBacking, Action: accident, Rate: 0.1})
	}
	o.run(export + " s3://plain")
	must(t, c.API.Heal(t.Context()))
	for key, data := range objects {
		if !bytes.Equal(contentOf(t, backing(c), "plain", key), data) {
			t.Errorf("%s has wrong bytes in the plain bucket", key)
		}
	}
}

func TestABackupIsRestoredAfterTheNextWasKilledAndTheWholeClusterLost(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), labtest.Start(t, "--profile=brief", "--gateways=1")
	o, e := newOperator(t, c, "backup"), gateway(c, 0)
	e.makeBucket(t)
	kept := randomBytes(12 * mb)
	must(t, e.put(ctx, "kept", kept))
	const backUp = "backup --config gateway.json --to backup"
	o.run(backUp)
	segments := func() (count int) {
		for _, key := range storedKeys(t, c, "backup", "") {
			if isSegment(key) {
				count++
			}
		}
		return count
	}
	hasSegments := func(want int) func() error {
		return func() error {
			if got := segments(); got != want {
				return fmt.Errorf("the backup's bucket has %d segments, and not %d", got, want)
			}
			return nil
		}
	}
	needed := segments()

	const later = 250 // which is more orphans than a sweep would believe
	var puts errgroup.Group
	puts.SetLimit(25)
	for i := range later {
		puts.Go(func() error { return e.put(ctx, fmt.Sprint("later/", i), kept[:20_000]) })
	}
	must(t, puts.Wait())
	withoutManifest := o.through(func(r *http.Request) bool {
		publishes := r.Method == http.MethodPut && strings.HasPrefix(r.URL.Path, "/backup/checkpoints/")
		if publishes {
			<-ctx.Done()
		}
		return !publishes
	})
	o.killWhen(backUp+withoutManifest, hasSegments(needed+later))
	for _, role := range []labapi.Role{labapi.RoleGateway, labapi.RoleCatalog, labapi.RoleScheduler} {
		inject(t, c, labapi.Fault{Role: role, Action: labapi.Kill, Count: labapi.All})
	}

	s, restored := o.restore(t, "backup")
	must(t, restored.holds(ctx, "kept", kept))
	if contentOf(t, restored, bucket, "later/0") != nil {
		t.Error("the restored store has a key of the unfinished backup")
	}
	labtest.Eventually(t, patience, func() error {
		if output, err := s.command("mayfly", "warm --admin-url http://IP:9090 s3://"+bucket).CombinedOutput(); err != nil {
			return fmt.Errorf("its objects do not reach new instances: %s", output)
		}
		return nil
	})
	must(t, restored.holds(ctx, "kept", kept))
	labtest.Eventually(t, patience, hasSegments(needed))
	o.run("export --backing-bucket backup s3://" + bucket + " out")
	if !bytes.Equal(o.file("out/kept"), kept) {
		t.Error("the sweep has taken live bytes")
	}
}
