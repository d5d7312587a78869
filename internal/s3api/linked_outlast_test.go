package s3api_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"mayfly/internal/datapath/spool"
	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api"
	"mayfly/internal/store"
)

// lostStream is a download from memory. After its first bytes the object is overwritten, and memory is lost.
type lostStream struct {
	io.ReadCloser
	overwrite func()
}

func (s lostStream) WriteTo(w io.Writer) (int64, error) {
	n, _ := io.Copy(w, s.ReadCloser)
	s.overwrite()
	return n, object.ErrChanged
}

// loseDownloadsAfter has the data path give only those bytes of the key k, and then lose the rest.
func (rig *linkRig) loseDownloadsAfter(start string) {
	rig.site.tier.open.Store(new(opener(func(context.Context, bool) (store.Stream, error) {
		return lostStream{io.NopCloser(strings.NewReader(start)), func() { rig.direct.do("PUT /refs/k", "new").is("200") }}, nil
	})))
}

func withoutScratchDisk(c *linked.Config) { c.Spool = new(spool.Disk) }

// It has the process to itself. Under the race detector, handling 40 MB beside many other tests can stop
// the process for longer than a linked bucket is given to answer.
func TestADownloadOutlivesAnOverwriteAndTheLossOfItsMemory(t *testing.T) {
	short, long := strings.Repeat("0123456789", 200_000), strings.Repeat("0123456789", 4_000_000)
	for _, c := range []struct {
		rig         *linkRig
		body, wants string
	}{
		{newLinkRig(t, withASilentPeer), short, "new"}, // it had not begun
		{newLinkRig(t, withASilentPeer), long, long},
		{newLinkRig(t, withASilentPeer, withoutScratchDisk), short, short},
	} {
		c.rig.direct.do("PUT /refs/k", c.body).is("200")
		c.rig.loseDownloadsAfter(c.body[:100_001])
		c.rig.do("GET /refs/k", "").is("200").holds(c.wants).has("ETag: " + etagOf(c.wants))
	}
}

func TestAResumedDownloadOutlivesAnOverwrite(t *testing.T) {
	t.Parallel()
	rig := newLinkRig(t, withoutScratchDisk)
	c := rig.site.gateway(servesAgents, func(c *s3api.Config) { c.Linked = rig.links })
	body := strings.Repeat("0123456789", 200_000)
	rig.direct.do("PUT /refs/k", body).is("200")
	first := c.do("GET /refs/k", "", protocol.HolderHeader+": ada", protocol.BlockHeader+": 7", "Range: bytes=3-").holds(body[3:]).has(protocol.PlanHeader + ": ")
	rig.loseDownloadsAfter(body[7:100_000])
	c.do("POST "+protocol.ResumePath, first.header.Get(protocol.TicketHeader), protocol.OffsetHeader+": 4").is("200").holds(body[7:])
}

// It has the process to itself for the same reason.
func TestAShortOrImmutableDownloadFromMemoryTakesNoBytesFromTheBucket(t *testing.T) {
	c := newLinkRig(t, withASilentPeer)
	var gets atomic.Int64
	c.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodGet {
			gets.Add(1)
		}
		return false
	})
	for key, size := range map[string]int{"k": 25 << 20, "fixed/k": 40 << 20} {
		body := strings.Repeat("x", size)
		c.direct.do("PUT /refs/"+key, body).is("200")
		c.site.tier.open.Store(new(opener(func(context.Context, bool) (store.Stream, error) {
			return wholeStream{bytes.NewReader([]byte(body))}, nil
		})))
		c.do("GET /refs/"+key, "").holds(body)
	}
	if n := gets.Load(); n != 0 {
		t.Errorf("the bucket got %d GETs", n)
	}
}
