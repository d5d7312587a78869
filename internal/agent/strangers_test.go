package agent_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"mayfly/internal/agent"
)

func TestRequestsWithNoKeyAndNoBodyKeepNobodyOut(t *testing.T) {
	const strangers = 800 // more than the agent has connections
	for name, c := range map[string]struct {
		line   string
		length int
		trust  bool
	}{
		"a small body":         {"PUT /bkt/k", 1, false},
		"a large body":         {"PUT /bkt/k", 1 << 20, false},
		"asking for readiness": {"GET " + agent.ReadyPath, 1, false},
		"refused by the agent": {"PUT /bkt/k", 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, options{gateways: 1, memory: 128 << 20, trust: c.trust})
			for i := range strangers {
				conn, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
				must(t, err)
				defer conn.Close()
				fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: elsewhere\r\nContent-Length: %d\r\n\r\n", c.line, c.length)
				must(t, conn.SetDeadline(time.Now().Add(10*time.Second)))
				if _, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
					t.Fatalf("stranger %d got no answer: %v", i, err)
				}
			}
			s.http.CloseIdleConnections()
			s.do("PUT /bkt/k", []byte("data")).is(200)
		})
	}
}
