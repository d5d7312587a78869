package linked

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/linked/keylock"
)

// queueKeeper is versitygw with one queue, in which only PUTs wait. The first change of the key "large" takes a while.
type queueKeeper struct {
	takes time.Duration
	queue chan struct{}
	link  *Bucket

	mu    sync.Mutex
	sizes map[string]int
	begun bool
}

func withQueueKeeper(t *testing.T, takes time.Duration, test func(*queueKeeper)) {
	synctest.Test(t, func(t *testing.T) {
		k := &queueKeeper{takes: takes, queue: make(chan struct{}, 1), sizes: map[string]int{"large": 220e6}}
		k.link = linkTo(t, "http://bucket", pipeTo(k.serve), nil)
		keepNotes(k.link)
		test(k)
		time.Sleep(2 * takes)
	})
}

func (k *queueKeeper) serve(conn net.Conn) {
	defer conn.Close()
	r, err := http.ReadRequest(bufio.NewReader(conn))
	if err != nil {
		return
	}
	if _, err := io.Copy(io.Discard, r.Body); err != nil {
		return
	}
	key, isObject := strings.CutPrefix(r.URL.Path, "/refs/")
	status, size := 200, 0
	if r.Method == http.MethodPut || r.Method == http.MethodDelete {
		k.change(r.Method, key)
	} else if size = k.sizeOf(key); isObject && size == 0 {
		status = 404
	}
	fmt.Fprintf(conn, "HTTP/1.1 %d -\r\nServer: VERSITYGW\r\nETag: e\r\nX-Amz-Version-Id: v\r\nContent-Length: %d\r\nConnection: close\r\n\r\n", status, size)
}

func (k *queueKeeper) change(method, key string) {
	if method == http.MethodPut {
		k.queue <- struct{}{}
		defer func() { <-k.queue }()
		time.Sleep(time.Second)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if key == "large" && !k.begun {
		k.begun = true
		k.mu.Unlock()
		time.Sleep(k.takes)
		k.mu.Lock()
	}
	delete(k.sizes, key)
	if method == http.MethodPut {
		k.sizes[key] = 4
	}
}

func (k *queueKeeper) sizeOf(key string) int {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.sizes[key]
}

func (k *queueKeeper) send(method, key string) error {
	body := bodyOf(strings.NewReader(""), 0)
	_, err := k.link.Change(context.Background(), Request{Method: method, Key: key}, body, patientClient())
	return err
}

// fail has a change fail, and waits for its lock to lapse.
func (k *queueKeeper) fail(t *testing.T, method, key string) {
	if k.send(method, key) == nil {
		t.Errorf("the slow %s of %s succeeded", method, key)
	}
	time.Sleep(keylock.Silence)
}

func (k *queueKeeper) insist(method, key string) {
	for k.send(method, key) != nil {
		time.Sleep(time.Second / 4)
	}
}

// revives has a PUT fail, deletes its key, and reports whether that is back in the end.
func (k *queueKeeper) revives(t *testing.T, key string) error {
	k.fail(t, http.MethodPut, key)
	k.insist(http.MethodDelete, key)
	time.Sleep(k.takes)
	if k.sizeOf(key) > 0 {
		return errors.New("the deleted key is back")
	}
	return nil
}

// neighbour is a key that shares the queue of "large".
func neighbour() string {
	for i := 0; ; i++ {
		if key := fmt.Sprint(i); sha256.Sum256([]byte(key))[0] == sha256.Sum256([]byte("large"))[0] {
			return key
		}
	}
}

func TestAPutThatWaitsBehindAnotherKeysLargeVersionRevivesNothing(t *testing.T) {
	for _, isRepeated := range []bool{false, true} {
		withQueueKeeper(t, 90*time.Second, func(k *queueKeeper) {
			go func() {
				k.fail(t, http.MethodPut, "large")
				if isRepeated {
					k.insist(http.MethodPut, "large")
				}
			}()
			time.Sleep(2 * time.Second)
			if err := k.revives(t, neighbour()); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestALargeVersionHoldsUpOnlyTheDeletesOfItsQueueAndOnlyWhileItIsLate(t *testing.T) {
	withQueueKeeper(t, 90*time.Second, func(k *queueKeeper) {
		deletes := func(when, key string) {
			if err := k.send(http.MethodDelete, key); err != nil {
				t.Errorf("%s, a delete of %s got %v", when, key, err)
			}
		}
		go k.fail(t, http.MethodPut, "large")
		time.Sleep(15 * time.Second)
		deletes("at first", neighbour())
		time.Sleep(time.Minute)
		deletes("later", "stranger")
		k.insist(http.MethodPut, "large")
		deletes("in the end", neighbour())
	})
}

func TestADirectWriteIsNotTakenForTheEndOfASlowDelete(t *testing.T) {
	withQueueKeeper(t, 90*time.Second, func(k *queueKeeper) {
		k.fail(t, http.MethodDelete, "large")
		k.change(http.MethodPut, "large")
		k.insist(http.MethodPut, "large")
		time.Sleep(k.takes)
		if k.sizeOf("large") == 0 {
			t.Error("the acknowledged write is gone")
		}
	})
}

func TestEqualChangesOfALargeVersionTakeTurns(t *testing.T) {
	withQueueKeeper(t, 0, func(k *queueKeeper) {
		for key, shares := range map[string]bool{"large": false, "absent": true} {
			c := &change{Bucket: k.link, request: Request{Method: http.MethodDelete, Key: key}}
			if _, err := c.pin(context.Background(), http.Header{}); err != nil || (c.effect() != "") != shares {
				t.Errorf("a delete of %s has the effect %q (%v)", key, c.effect(), err)
			}
		}
	})
}

func TestAPutRevivesNothingHoweverSlowlyItsServerSavesAVersion(t *testing.T) {
	var failure error
	withQueueKeeper(t, time.Hour, func(k *queueKeeper) { failure = k.revives(t, "large") })
	knownissue.Expect(t, "bugs/linked-server-applies-a-change-late.md", failure)
}

func TestAPutThatWaitsBehindADirectWritersLargeVersionRevivesNothing(t *testing.T) {
	var failure error
	withQueueKeeper(t, 90*time.Second, func(k *queueKeeper) {
		go k.change(http.MethodPut, "large")
		time.Sleep(2 * time.Second)
		failure = k.revives(t, neighbour())
	})
	knownissue.Expect(t, "bugs/linked-server-applies-a-change-late.md", failure)
}
