package remote

// How a change takes effect once, although its answer is lost or its agent dies.
//
// No gateway commits before the agent has told the mount so (protocol.TriesHeader). A try that failed without that word
// has changed nothing. In the store's own buckets the word has the try's ids, and the log can recall those: it says
// whether the try has taken effect, and otherwise sees to it that the try never will. Any other try is unnamed. After
// one of those, the change is sent again only if it cannot take effect twice, and otherwise fails with EIO.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"mayfly/internal/protocol"
)

const (
	// landingTime is how long the mount looks for the version that an unnamed try may be about to make.
	landingTime = 2 * time.Second
	// noETag is a condition that no object meets.
	noETag = `"none"`
)

var (
	errInDoubt = errors.New("an earlier try may have taken effect, so the change is not made again")
	errLanding = errors.New("an earlier try may be about to take effect")
)

// change is a request that must not take effect twice.
type change struct {
	key   string
	tries *tries
	// guarded says that the request is refused once an earlier try has taken effect, whatever has happened since.
	guarded bool
	deletes bool
	// replaces is the id of the version that the key must have, if any. The change is then guarded.
	replaces string
	// shows reports whether the key's latest version proves that the change has taken effect.
	shows func(Version) bool
}

// tries are those of one change that have failed, and may yet have taken effect.
type tries struct {
	ids     string
	unnamed time.Time // when the first one failed that has no id
}

func (t *tries) hasUnnamed() bool { return !t.unnamed.IsZero() }

// once makes a change. send must pass its option on to the request. Any error but EIO means that nothing has changed.
func (b *Bucket) once(ctx context.Context, c change, send func(option) error) error {
	limit := patience
	_, err := insistFor(ctx, func(failure error) time.Duration {
		if codeOf(failure) == "SlowDown" {
			limit = lockPatience
		}
		return limit
	}, func() (struct{}, error) { return struct{}{}, b.try(ctx, c, send) })
	if errno, _ := errors.AsType[syscall.Errno](err); err != nil && errno != syscall.EIO && c.tries.ids != "" {
		return fmt.Errorf("%w: %w, and the store does not say: %v", syscall.EIO, errInDoubt, err)
	}
	return err
}

func (b *Bucket) try(ctx context.Context, c change, send func(option) error) error {
	if made, err := b.recall(ctx, c); made || err != nil {
		return err
	}
	if c.tries.hasUnnamed() && !c.guarded {
		return b.lookForEffect(ctx, c, nil)
	}
	heard := &listener{direct: b.direct}
	err := send(heard.listen)
	if _, mayPass := judge(err); mayPass {
		heard.note(c.tries, err)
	} else if err != nil && c.tries.hasUnnamed() { // it may be the earlier try that has broken the condition
		return b.lookForEffect(ctx, c, err)
	}
	return err
}

// recall asks the log about the tries that have ids. They travel with a request that can change nothing: it succeeds
// if one of them has taken effect, and otherwise its condition fails.
func (b *Bucket) recall(ctx context.Context, c change) (made bool, err error) {
	if c.tries.ids == "" {
		return false, nil
	}
	ids := telling(protocol.TriesHeader, c.tries.ids)
	if c.deletes { // the mount's key may have no other right
		_, err = b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: &c.key, IfMatch: new(noETag)}, ids)
	} else {
		_, err = b.client.PutObject(ctx, &s3.PutObjectInput{Bucket: &b.name, Key: &c.key, IfMatch: new(noETag)}, ids)
	}
	if errno, _ := judge(err); errno == syscall.ESTALE || errno == syscall.ENOENT {
		c.tries.ids = ""
		return false, nil
	}
	return err == nil, err
}

// lookForEffect succeeds if the key shows that an unnamed try has taken effect. Only the version that the change would
// replace can show that it has not. A later try's refusal then stands, as when its upload has been aborted.
func (b *Bucket) lookForEffect(ctx context.Context, c change, refusal error) error {
	latest, err := b.Head(ctx, c.key)
	switch {
	case err != nil:
		return fmt.Errorf("%w: %v", errInDoubt, err)
	case c.shows(latest):
		return nil
	case latest.Exists() && latest.ID == c.replaces:
		return refusal
	case !c.guarded && !latest.Exists() && time.Since(c.tries.unnamed) < landingTime:
		return errLanding
	}
	return errInDoubt
}

// MayHaveTakenEffect reports whether a write that has failed may have made a version, or still could.
func (b *Bucket) MayHaveTakenEffect(ctx context.Context, w Write) (bool, error) {
	made, err := insist(ctx, func() (bool, error) { return b.recall(ctx, w.change()) })
	return made || w.tries.hasUnnamed(), err
}

// listener hears what the agent says about one request's tries.
type listener struct {
	direct bool

	mu        sync.Mutex
	connected bool
	told      string // in the latest answer
	whole     bool   // that answer was the agent's last word, so nothing that it said has been missed
}

func (l *listener) listen(o *s3.Options) {
	client := o.HTTPClient
	o.HTTPClient = smithyhttp.ClientDoFunc(func(r *http.Request) (*http.Response, error) {
		r.Header.Set(protocol.TriesHeader, protocol.NoTry)
		answer, err := client.Do(r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{
			GotConn: func(httptrace.GotConnInfo) { l.hear("", false) },
			Got1xxResponse: func(_ int, header textproto.MIMEHeader) error {
				l.hear(header.Get(protocol.TriesHeader), false)
				return nil
			},
		})))
		if err == nil && answer.StatusCode == http.StatusOK { // the outcome follows in the body, after which no interim answer can
			l.hear(protocol.UnnamedTry, true)
		} else if err == nil {
			l.hear(answer.Header.Get(protocol.TriesHeader), true)
		}
		return answer, err
	})
}

func (l *listener) hear(told string, final bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.connected = true
	l.told = cmp.Or(told, l.told)
	l.whole = final && told != ""
}

// note adds the request's tries to those of its change. Without the agent's last word, the mount has missed none only
// if it has read a direct connection to its end.
func (l *listener) note(t *tries, failure error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	broken, _ := errors.AsType[net.Error](failure)
	readToEnd := l.direct && (broken == nil || !broken.Timeout())
	missed := l.connected && !l.whole && !readToEnd
	if (missed || l.told == protocol.UnnamedTry) && !t.hasUnnamed() {
		t.unnamed = time.Now()
	}
	if l.told != protocol.NoTry && l.told != protocol.UnnamedTry {
		t.ids = l.told
	}
}
