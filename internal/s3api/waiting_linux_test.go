package s3api_test

import (
	"crypto/tls"
	"net/http"
	"strings"
	"testing"
	"time"

	"mayfly/internal/cluster/network"
	"mayfly/internal/cluster/network/networktest"
	"mayfly/internal/s3api"
)

// The gateway cannot tell such a client from one that has left, and whose FIN was lost.
func TestAWriteIsNotCommittedForAClientThatIsCutOff(t *testing.T) {
	identity, err := network.New(network.Config{InternalTLS: true, ClusterSecret: strings.Repeat("s", 32)}, "127.0.0.1")
	must(t, err)
	for name, secure := range map[string]*tls.Config{"plain": nil, "TLS": {Certificates: identity.ClientTLS().Certificates}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, good := withBucket(t)
			good.do("PUT /bkt/k", "kept").is("200")
			ended := make(chan int, 1)
			c := s.gateway(func(config *s3api.Config) {
				config.TLS = secure
				config.StallLimit = 6 * time.Second
				config.Observe = func(served s3api.Served) { ended <- served.Status }
			})
			socket := c.dial()
			conn := socket
			if secure != nil {
				client := tls.Client(socket, &tls.Config{InsecureSkipVerify: true})
				must(t, client.Handshake())
				conn = client
			}
			networktest.CutIncoming(t, socket)
			must(t, c.request("DELETE /bkt/k", "").Write(conn))
			if status := <-ended; status != http.StatusServiceUnavailable {
				t.Errorf("the DELETE ended with %d", status)
			}
			good.do("GET /bkt/k", "").is("200").holds("kept")
		})
	}
}
