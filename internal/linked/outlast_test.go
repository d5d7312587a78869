package linked

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/datapath/spool"
	"mayfly/internal/object"
)

// fadingStream gives a step of its bytes each second, until the object has been replaced and memory lost.
type fadingStream struct {
	*bytes.Reader
	lost time.Time
	why  error
}

func (fadingStream) Close() error { return nil }

func (s fadingStream) WriteTo(w io.Writer) (sent int64, err error) {
	for ; s.Len() > 0 && err == nil; time.Sleep(time.Second) {
		if time.Now().After(s.lost) {
			return sent, s.why
		}
		var n int64
		n, err = io.CopyN(w, s.Reader, min(step, int64(s.Len())))
		sent += n
	}
	return sent, err
}

// linkToFadingObject has a bucket replace its object at some time. Like S3, it closes a connection that is not read for 20 s.
func linkToFadingObject(t *testing.T, data []byte, replaced time.Time) (b *Bucket, version string) {
	b = linkTo(t, "http://bucket", pipeTo(func(conn net.Conn) {
		defer conn.Close()
		r, err := http.ReadRequest(bufio.NewReader(conn))
		if err != nil {
			return
		}
		var first int
		_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &first)
		if r.URL.Path != "/refs/k" || time.Now().After(replaced) {
			fmt.Fprint(conn, "HTTP/1.1 404 Not Found\r\nConnection: close\r\n\r\n<Error><Code>NoSuchKey</Code></Error>")
			return
		}
		_, err = fmt.Fprintf(conn, "HTTP/1.1 206 Partial Content\r\nETag: 1\r\nContent-Range: bytes %d-%d/%d\r\nContent-Length: %d\r\n\r\n", first, len(data)-1, len(data), len(data)-first)
		for ; first < len(data) && err == nil; first += step / 4 {
			_ = conn.SetWriteDeadline(time.Now().Add(20 * time.Second))
			_, err = conn.Write(data[first : first+step/4])
		}
	}), nil)
	return b, origin{Key: "k", marks: marks{ETag: "1", Size: int64(len(data))}}.encode()
}

// The download takes 200 s. It is too slow to be taken in whole, and longer than an unread GET lasts.
func TestASlowDownloadOutlivesAnOverwriteWheneverItComes(t *testing.T) {
	data := make([]byte, 200*step)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, c := range []struct {
		replaced, lost time.Duration
		why            error
	}{
		{3, 4, object.ErrChanged}, {3, 150, object.ErrChanged}, {100, 101, object.ErrChanged}, {100, 150, object.ErrChanged}, {100, 999, object.ErrChanged},
		{100, 101, object.ErrUnavailable}, // the data path has failed before it could learn of the overwrite
	} {
		synctest.Test(t, func(t *testing.T) {
			b, version := linkToFadingObject(t, data, time.Now().Add(c.replaced*time.Second))
			b.set.config.Spool = &spool.Disk{Dir: t.TempDir(), Limit: 1 << 30}
			lost := time.Now().Add(c.lost * time.Second)
			stream, err := b.Outlast(t.Context(), version, 0, int64(len(data)), func() (Stream, error) { return fadingStream{bytes.NewReader(data), lost, c.why}, nil })
			if err != nil {
				t.Fatal(err)
			}
			var got bytes.Buffer
			_, err = stream.WriteTo(&got)
			stream.Close()
			if err != nil || !bytes.Equal(got.Bytes(), data) {
				t.Errorf("replaced after %d s and lost after %d s: got %d bytes, and %v", c.replaced, c.lost, got.Len(), err)
			}
			if !b.set.spares.TryAcquire(maxSpares) || !b.set.taken.TryAcquire(takenAtOnce) {
				t.Error("the download has kept some of its room")
			}
		})
	}
}

func TestADownloadThatCannotSecureItsBytesDoesNotBegin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data := make([]byte, 2*step)
		begin := func(b *Bucket, version string) error {
			_, err := b.Outlast(t.Context(), version, 0, int64(len(data)), func() (Stream, error) { return fadingStream{Reader: bytes.NewReader(data)}, nil })
			return err
		}
		if err := begin(linkToFadingObject(t, data, time.Time{})); !errors.Is(err, object.ErrChanged) {
			t.Errorf("with its version gone: %v", err)
		}
		b, version := linkToFadingObject(t, data, time.Now().Add(time.Hour))
		b.set.spares.TryAcquire(maxSpares)
		if err := begin(b, version); !errors.Is(err, object.ErrChanged) {
			t.Errorf("with no room for a spare: %v", err)
		}
	})
}
