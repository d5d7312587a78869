package agent

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	lru "github.com/hashicorp/golang-lru/v2"

	"mayfly/internal/base/awsconfig"
	"mayfly/internal/cluster/network"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
)

const (
	payloadHeader   = "X-Amz-Content-Sha256"
	unsignedPayload = "UNSIGNED-PAYLOAD"
	unsignedChunks  = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
)

// signer holds the user's key.
type signer struct {
	v4     awsconfig.Signer
	region string
	agent  string // for protocol.AgentHeader

	current atomic.Pointer[aws.Credentials] // empty until keepKey has got one, unless the flags gave it
	holder  atomic.Pointer[string]          // under which gateways give it tickets

	fetched  atomic.Pointer[sourcedKey] // current, if keepKey has got it
	byHolder *lru.Cache[string, sourcedKey]
}

func newSigner(c Config) *signer {
	s := &signer{region: c.Region}
	s.byHolder, _ = lru.New[string, sourcedKey](mostHolders) // fails only for a size of 0
	s.agent = agentName(c.Listen, networkName())
	s.current.Store(&aws.Credentials{AccessKeyID: c.AccessKey, SecretAccessKey: c.SecretKey})
	s.holder.Store(&c.AccessKey)
	return s
}

// agentName is the same for an agent that is restarted in its place, and differs for any two that run at once.
func agentName(listen, within string) string {
	_, port, _ := net.SplitHostPort(listen) // if it is malformed, the agent does not start
	if strings.Trim(port, "0") == "" {
		listen = rand.Text() // the kernel picks the port
	}
	place := sha256.Sum256([]byte(within + " " + listen))
	return hex.EncodeToString(place[:protocol.MaxAgentName/2])
}

// networkName says where an address is unique. Machines and containers may share a host name,
// so on Linux it also has the kernel's boot and the network namespace. What cannot be read is left out.
func networkName() string {
	host, _ := os.Hostname()
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, _ := os.Readlink("/proc/self/ns/net")
	return host + " " + string(boot) + namespace
}

func (s *signer) key() aws.Credentials { return *s.current.Load() }

func (s *signer) ownHeader() http.Header {
	return http.Header{payloadHeader: {unsignedPayload}, protocol.AgentHeader: {s.agent}, protocol.OwnCallHeader: {"1"}}
}

// own returns one of the agent's own calls, signed as that holder.
func (s *signer) own(ctx context.Context, holder, method, address, path, body string) request {
	r := request{method: method, host: address, body: body, header: s.ownHeader()}
	if body != "" {
		r.header.Set("Content-Length", strconv.Itoa(len(body)))
	}
	s.sign(&r, url.URL{Path: path}, s.keyOf(ctx, holder))
	return r
}

// greeting asks for a gateway's status. The challenge is signed, so a stranger who receives
// this request cannot use it to have other challenges answered.
func (s *signer) greeting(address, challenge string, key aws.Credentials) request {
	r := request{method: http.MethodGet, host: address, header: s.ownHeader()}
	s.sign(&r, url.URL{Path: protocol.StatusPath, RawQuery: protocol.ChallengeParameter + "=" + challenge}, key)
	return r
}

// sign adds a signature to r's headers, and sets its host and target to what was signed.
func (s *signer) sign(r *request, target url.URL, key aws.Credentials) {
	signed := &http.Request{Method: r.method, Host: r.host, URL: &target, Header: r.header}
	signed.ContentLength, _ = strconv.ParseInt(r.header.Get("Content-Length"), 10, 64) // absent is 0
	// With a fixed key, and no I/O, this cannot fail.
	_ = s.v4.SignHTTP(context.Background(), key, signed, r.header.Get(payloadHeader), "s3", s.region, time.Now())
	r.host = signed.Host
	r.target = target.RequestURI()
}

// vouch removes whatever credentials a local caller used, so that lend adds the agent's. It leaves these requests as they are:
//
//   - A presigned URL, or a request that was signed with one of the gateways' expiring keys. Its expiry and its scope
//     must still hold.
//   - A call to STS. The agent's key is lent to this machine only, and must not yield keys that can be taken
//     elsewhere.
func vouch(from *http.Request, r *request) error {
	if err := checkNotFromWeb(from); err != nil {
		return err
	}
	target := url.URL{Path: from.URL.Path, RawQuery: strings.ReplaceAll(from.URL.RawQuery, ";", "%3B")}
	query, err := url.ParseQuery(target.RawQuery)
	if err != nil || query.Has("X-Amz-Signature") || query.Has("Signature") {
		return nil // signing would drop a malformed parameter, so the gateway gets to refuse it
	}
	// With the bucket in its Host, a DeleteObjects is also a POST to the root.
	asksSTS := from.URL.Path == "/" && (from.Method == http.MethodPost && !query.Has("delete") || query.Has("Action"))
	if asksSTS || strings.HasPrefix(r.header.Get("X-Amz-Security-Token"), object.TokenPrefix) {
		return nil
	}
	// The agent may have been paused, so its own date does not say when the client sent the request.
	r.header.Set(protocol.SignedHeader, protocol.DateOf(r.header))
	for _, name := range []string{"Authorization", "X-Amz-Date", "X-Amz-Security-Token", "X-Amz-Region-Set"} {
		r.header.Del(name)
	}
	// Signatures of chunks were made with the caller's key. Declared unsigned, the body
	// can pass as it is: gateways then skip them, and still check its checksum.
	payload := cmp.Or(r.header.Get(payloadHeader), unsignedPayload)
	if strings.HasPrefix(payload, "STREAMING-") {
		payload = unsignedChunks
	}
	r.header.Set(payloadHeader, payload)
	r.toSign = &target
	return nil
}

// lend signs one try of a request, if the agent is to sign it. Call it once there is a connection: until then the agent
// may have no key, or one that is about to be replaced.
func (s *signer) lend(r request) request {
	if r.toSign != nil {
		r.header = r.header.Clone()
		r.header.Set(protocol.AgentHeader, s.agent)
		r.lent = s.current.Load()
		s.sign(&r, *r.toSign, *r.lent)
	}
	return r
}

// checkNotFromWeb keeps a page in a local browser from using the agent's key. A page
// cannot remove these headers. One whose own name was made to resolve to loopback
// still sends that name as the Host.
func checkNotFromWeb(r *http.Request) error {
	if r.Header["Origin"] != nil || r.Header["Sec-Fetch-Site"] != nil || slices.ContainsFunc(r.Header["Referer"], namesPage) {
		return errors.New("this agent signs for local programs, and not for web pages")
	}
	if strings.HasPrefix(r.UserAgent(), "Mozilla/") {
		return errors.New("this agent signs for local programs, and not for browsers")
	}
	host := strings.ToLower((&url.URL{Host: r.Host}).Hostname())
	if !network.IsLoopback(host) && !strings.HasSuffix(host, ".localhost") {
		return errors.New("this agent signs only for requests that name it as localhost or by a loopback address")
	}
	return nil
}

// namesPage reports whether a Referer could be a browser's. Hadoop's S3A, and so Spark, sends one under a reserved
// domain, to describe its request. A page can only send an address of its own site, and nobody can have a site there.
func namesPage(referer string) bool { return !strings.HasPrefix(referer, "https://audit.example.org/") }
