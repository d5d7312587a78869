package s3api_test

import (
	"bytes"
	"context"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/base/fair"
	"mayfly/internal/datapath/overload"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api"
)

func TestAFullGatewayRefusesNewTransfersFirstAndSmallRequestsNever(t *testing.T) {
	var full, overfull atomic.Bool
	_, c := withBucket(t, func(config *s3api.Config) {
		config.Sheds = func(_ context.Context, t overload.Transfer) bool {
			return overfull.Load() || full.Load() && !t.Begun && !t.InAgent
		}
	})
	large := strings.Repeat("x", 1<<20)
	c.do("PUT /bkt/large", large).is("200")
	part := "PUT /bkt/parts?partNumber=1&uploadId=" + c.do("POST /bkt/parts?uploads", "").is("200").all("UploadId")

	full.Store(true)
	c.do("GET /bkt/large", "").is("503 SlowDown")
	c.do("PUT /bkt/large", large+"y").is("503 SlowDown")
	c.do("POST /bkt/parts?uploads", "").is("503 SlowDown")
	c.do("GET /bkt/large", "", "Range: bytes=1-").is("206").holds(large[1:])
	c.do(part, large).is("200")
	c.do("PUT /bkt/large", large, protocol.AskHeader+": 1", "If-None-Match: *").is("412 PreconditionFailed")

	overfull.Store(true)
	c.do("GET /bkt/large", "", "Range: bytes=1-").is("503 SlowDown")
	c.do(part, large).is("503 SlowDown")
	c.do("GET /bkt/large", "", "Range: bytes=0-9").is("206")
	c.do("HEAD /bkt/large", "").is("200")
	c.do("PUT /bkt/small", "x").is("200")
	c.do("DELETE /bkt/large", "").is("204")
}

func TestAUserWhoFloodsTheEntranceIsRefusedAllButItsOpenUploads(t *testing.T) {
	var flooding atomic.Bool
	_, c := withBucket(t, func(config *s3api.Config) {
		config.Enter = func(ctx context.Context, _, begun bool) (leave func()) {
			if flooding.Load() && !begun && fair.UserOf(ctx).Name != "" {
				return nil
			}
			return func() {}
		}
	})
	c.do("PUT /bkt/small", "x").is("200")
	part := "PUT /bkt/parts?partNumber=1&uploadId=" + c.do("POST /bkt/parts?uploads", "").is("200").all("UploadId")
	flooding.Store(true)
	refusal := c.do("GET /bkt/small", "").is("503 SlowDown")
	refusal.has("X-Amz-Request-Id: " + refusal.all("RequestId"))
	c.do("PUT /bkt/small", "y").is("503 SlowDown")
	c.do("DELETE /bkt/small", "").is("503 SlowDown")
	c.do(part, "z").is("200")
	flooding.Store(false)
	c.do("GET /bkt/small", "").is("200").holds("x")
}

func TestAFullGatewayHangsUpOnAnAgentWithoutWaitingForTheBody(t *testing.T) {
	_, c := withBucket(t, func(config *s3api.Config) {
		config.Sheds = func(context.Context, overload.Transfer) bool { return true }
	})
	var request bytes.Buffer
	must(t, c.request("PUT /bkt/large", strings.Repeat("x", 1<<20), protocol.AskHeader+": 1").Write(&request))
	agent := c.dial()
	defer agent.Close()
	_, err := agent.Write(request.Bytes()[:request.Len()-1<<20])
	must(t, err)
	must(t, agent.SetReadDeadline(time.Now().Add(25*time.Second))) // a body is awaited for longer
	answer, err := io.ReadAll(agent)
	if err != nil || !bytes.Contains(answer, []byte("SlowDown")) {
		t.Errorf("got %q, %v", answer, err)
	}
}

func TestARefusedClientThatListensOnlyAfterItsBodyGetsSlowDown(t *testing.T) {
	_, c := withBucket(t, func(config *s3api.Config) {
		config.Sheds = func(context.Context, overload.Transfer) bool { return true }
	})
	conn := c.dial()
	defer conn.Close()
	must(t, c.request("PUT /bkt/large", strings.Repeat("x", 12<<20)).Write(conn)) // more than the sockets hold
	answer, err := io.ReadAll(conn)
	if err != nil || !bytes.HasSuffix(answer, []byte("</Error>\r\n")) || !bytes.Contains(answer, []byte("SlowDown")) {
		t.Errorf("got %q, %v", answer, err)
	}
}

func TestALargeTransferKeepsNoPlaceAtTheEntrance(t *testing.T) {
	var inside, waitedWithPlace atomic.Int64
	_, c := withBucket(t, func(config *s3api.Config) {
		config.Enter = func(context.Context, bool, bool) (leave func()) {
			inside.Add(1)
			return sync.OnceFunc(func() { inside.Add(-1) })
		}
		config.Sheds = func(context.Context, overload.Transfer) bool {
			waitedWithPlace.Add(inside.Load())
			return false
		}
	})
	c.do("PUT /bkt/large", strings.Repeat("x", 300<<10)).is("200")
	c.do("GET /bkt/large", "").is("200")
	c.do("GET /bkt/absent", "").is("404 NoSuchKey")
	if inside.Load() != 0 || waitedWithPlace.Load() != 0 {
		t.Errorf("%d places are still taken, and %d were during a wait for credit", inside.Load(), waitedWithPlace.Load())
	}
}
