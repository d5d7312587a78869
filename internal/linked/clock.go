package linked

import (
	"net/http"
	"sync/atomic"
	"time"
)

// maxSkew is how far S3 lets a signature's date be from its clock.
const maxSkew = 15 * time.Minute

// readingLife is too short for two clocks to drift apart.
const readingLife = 10 * time.Second

// clock follows a bucket's time by the dates of its answers. It is never ahead of the bucket, and up to a second behind.
type clock struct {
	last atomic.Pointer[clockReading]
}

type clockReading struct{ theirs, ours time.Time }

// note keeps a recent reading that falls in an answer's own second, since that one is closer.
func (c *clock) note(h http.Header) {
	date, err := http.ParseTime(h.Get("Date"))
	last := c.last.Load()
	closer := last != nil && time.Since(last.ours) < readingLife && c.now().Truncate(time.Second).Equal(date)
	if err == nil && !closer {
		c.last.Store(&clockReading{theirs: date, ours: time.Now()})
	}
}

func (c *clock) now() time.Time {
	last := c.last.Load()
	if last == nil {
		return time.Now()
	}
	return last.theirs.Add(time.Since(last.ours))
}

// dateFor is the date to sign a request with. One that is to expire is dated so far back that it will soon be too
// old. A presigned URL could say that outright, but it can carry neither a body's hash nor a trailer.
func (b *Bucket) dateFor(r Request) time.Time {
	if r.expires {
		return b.clock.now().Add(signatureLife - maxSkew)
	}
	return time.Now()
}
