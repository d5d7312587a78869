package member

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"mayfly/internal/metadata/member/handover"
)

// trialPath is where a leader asks another member to try the bucket.
const trialPath = "/trial"

// council implements handover.Council. It knows the members by their peer addresses.
type council struct {
	member *Member
	server *server
}

func (c council) Voters() (addresses []string) {
	for _, other := range c.server.etcd.Cluster().Members() {
		if !other.IsLearner && other.ID != c.server.etcd.MemberID() {
			addresses = append(addresses, peerAddress(other))
		}
	}
	return addresses
}

func (c council) Try(ctx context.Context, address string, size int) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.member.scheme()+"://"+address+trialPath+"?size="+strconv.Itoa(size), nil)
	if err != nil {
		return err
	}
	response, err := c.member.polls.Transport.RoundTrip(request) // a trial may outlast a poll
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		return fmt.Errorf("the member at %s answers %s", address, response.Status)
	}
	return nil
}

func (c council) HandOver(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	etcd := c.server.etcd
	for _, other := range etcd.Cluster().Members() {
		if peerAddress(other) == address {
			return etcd.MoveLeader(ctx, uint64(etcd.MemberID()), uint64(other.ID))
		}
	}
	return fmt.Errorf("the member at %s has left the catalog", address)
}

// serveTrial answers council.Try. Only a member that votes may touch its bucket, since
// any other may yet find that it was given the wrong one.
func (m *Member) serveTrial(w http.ResponseWriter, r *http.Request) {
	if !m.Status().Led {
		http.Error(w, "this member does not vote under a leader", http.StatusServiceUnavailable)
		return
	}
	size, _ := strconv.Atoi(r.URL.Query().Get("size")) // without one, the trial is the smallest
	if err := m.cfg.Bucket.Try(r.Context(), min(size, handover.LargestTrial)); err != nil {
		http.Error(w, "this member cannot use the bucket", http.StatusBadGateway)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func peerAddress(m *membership.Member) string {
	u, err := url.Parse(m.PeerURLs[0])
	if err != nil {
		return "" // etcd has checked every URL, and a call to this address would only fail
	}
	return u.Host
}
