// Package machinetest stands in for EC2's metadata service, on loopback.
package machinetest

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

// Service describes one machine. Like version 2 of the real service, it wants a token.
type Service struct {
	// URL is the value for AWS_EC2_METADATA_SERVICE_ENDPOINT.
	URL string
	// Notice is whether the machine is being taken back.
	Notice atomic.Bool
}

// Start serves until the test ends.
func Start(t testing.TB, zoneName, zoneID string) *Service {
	const token = "the token"
	s := &Service{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch call := r.Method + " " + r.URL.Path; {
		case call == "PUT /latest/api/token":
			w.Header().Set("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "300")
			io.WriteString(w, token)
		case r.Header.Get("X-Aws-Ec2-Metadata-Token") != token:
			w.WriteHeader(http.StatusUnauthorized)
		case call == "GET /latest/meta-data/placement/availability-zone":
			io.WriteString(w, zoneName)
		case call == "GET /latest/meta-data/placement/availability-zone-id":
			io.WriteString(w, zoneID)
		case call == "GET /latest/meta-data/spot/instance-action" && s.Notice.Load():
			io.WriteString(w, `{"action": "terminate", "time": "2027-01-08T08:22:00Z"}`)
		default:
			http.NotFound(w, r)
		}
	}))
	t.Cleanup(server.Close)
	s.URL = server.URL
	return s
}
