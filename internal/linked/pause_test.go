package linked

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"testing"
	"time"
)

// It stops its whole process, and so runs in one of its own.
func TestAPauseOfTheGatewayIsNotTakenForAStallOfTheBucket(t *testing.T) {
	t.Parallel()
	const inChild = "MAYFLY_TEST_MAY_PAUSE"
	if os.Getenv(inChild) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
		return
	}

	b := &Bucket{}
	b.transport = &http.Transport{}
	x := b.newExchange(t.Context(), time.Hour)
	answer, bucket := io.Pipe()
	go func() {
		time.Sleep(500 * time.Millisecond) // for the read to begin
		err := exec.Command("sh", "-c", "kill -STOP $PPID; sleep 4; kill -CONT $PPID").Run()
		time.Sleep(20 * time.Millisecond) // so that the timer comes first
		_, _ = io.WriteString(bucket, "bytes")
		bucket.CloseWithError(err)
	}()
	_, err := io.ReadAll(watchedBody{body: answer, exchange: x, stall: readStall})
	time.Sleep(2 * time.Second)
	if err != nil || x.ctx.Err() != nil {
		t.Errorf("the read gave %v, and its exchange has %v", err, x.ctx.Err())
	}
}
