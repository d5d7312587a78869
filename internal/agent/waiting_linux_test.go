package agent_test

import (
	"net"
	"strings"
	"testing"
	"time"

	"mayfly/internal/cluster/network/networktest"
)

func TestAnAgentDoesNotVouchForAClientThatIsCutOff(t *testing.T) {
	s := newSite(t, options{gateways: 1, stallLimit: 6 * time.Second})
	s.do("PUT /bkt/k", []byte("kept")).is(200)
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
	must(t, err)
	defer conn.Close()
	networktest.CutIncoming(t, conn)
	must(t, s.request("DELETE /bkt/k", nil).Write(conn))
	s.eventually("the DELETE has ended", func() bool {
		return s.count("DeleteObject No Content")+s.count("DeleteObject Service Unavailable") > 0
	})
	s.do("GET /bkt/k", nil).is(200)
	must(t, conn.(*net.TCPConn).SetLinger(0)) // a reset ends the agent's wait
}
