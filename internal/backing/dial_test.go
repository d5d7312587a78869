package backing

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestACheckServesForANewConnectionOnlyIfABreakWouldHaveBeenNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var server net.Conn
		dial := newTransport(Config{}, nil).dating(func(context.Context, string, string) (client net.Conn, _ error) {
			client, server = net.Pipe()
			return client, nil
		})
		dialAfter := func(wait time.Duration, what string, trusted bool) *datedConn {
			checked := time.Now().Add(time.Millisecond)
			time.Sleep(wait)
			conn, _ := dial(t.Context(), "", "")
			if checked.Before(conn.unbrokenSince) == trusted {
				t.Errorf("%s: the last check serves: %v", what, !trusted)
			}
			return conn
		}
		first := dialAfter(time.Second, "the first connection", false)
		dialAfter(3*time.Second, "beside an open one", true).Close()
		dialAfter(time.Minute, "long after the check", false).Close()
		first.Close()
		first.Close()
		second := dialAfter(time.Second, "after all were closed", false)

		broken := server
		time.AfterFunc(time.Second, func() { broken.Close() })
		go second.Read(make([]byte, 1))
		dialAfter(2*time.Second, "after the server broke one", false)
	})
}
