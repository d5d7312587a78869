// Package protocol is what agents and gateways say to each other, on top of S3.
//
// An agent forwards each request with its client's own signature, so a gateway
// judges it as it would without an agent. The headers named here are added outside
// that signature. They change how an answer travels, never what it holds. The
// calls under [Prefix] are signed with the agent's own key.
//
// docs/design/get-and-put.md draws a download. The package does no I/O.
package protocol

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"time"

	"mayfly/internal/stripe"
)

// The calls that only agents make. No bucket's name can begin with an underscore.
const (
	Prefix = "/_mayfly/v1/"
	// StatusPath answers a GET with a Status, from the gateway's memory, and with
	// its Proof for the query's ChallengeParameter.
	StatusPath = Prefix + "status"
	// ResumePath takes a POST of a ticket, and answers with some of the ticket's bytes. It answers
	// 410 if they were of a linked object that has been replaced since, so that no gateway has them.
	ResumePath = Prefix + "resume"
	// RenewPath takes a POST of a ticket, keeps its bytes from being collected for
	// a while longer, and answers with a ticket in TicketHeader. That one ends at the same time, but see ProlongHeader.
	RenewPath = Prefix + "renew"
	// TimingsPath takes a POST of what the agent's clients have waited for: a list of timing.Request, in CBOR.
	TimingsPath = Prefix + "timings"
)

// StatusReferred answers a request to ResumePath that has an OfferHeader, if another agent has
// the bytes. Its body is their hashes. HTTP calls it Non-Authoritative Information.
const StatusReferred = 203

// StatusWorking is the interim answer by which a gateway shows, again and again, that a long write goes on.
// HTTP calls it Early Hints.
const StatusWorking = 103

// StatusRepeatable is the interim answer to KindHeader for a write to one of the store's own buckets.
const StatusRepeatable = 199

// CopyingHeader comes in a further StatusRepeatable, if WorkingHeader was sent. It says that a Complete has to store the
// parts that were copied, and so takes as long as a copy.
const CopyingHeader = HeaderPrefix + "Copying"

// ChallengeParameter is a random text that the agent has never sent before.
const ChallengeParameter = "challenge"

// HeaderPrefix begins every header of this protocol. An agent passes none of them
// to its client, or from it.
const HeaderPrefix = "Mayfly-"

// MaxAgentName is the longest AgentHeader.
const MaxAgentName = 32

// Headers of requests.
const (
	// HolderHeader asks for a ticket, and names who may use it: see Status.Holder.
	HolderHeader = HeaderPrefix + "Holder"
	// OwnCallHeader, if it is signed, says that a path under Prefix is no key, even if the Host could name a bucket.
	OwnCallHeader = HeaderPrefix + "Own-Call"
	// AgentHeader tells agents apart, so that a gateway lets an agent's leases run out only while
	// it hears from that one. An agent that is restarted in its place has the same name.
	AgentHeader = HeaderPrefix + "Agent"
	// RestedHeader comes with a probe. It is for how many milliseconds the agent has been running, and could
	// have renewed its leases, since it last probed this gateway.
	RestedHeader = HeaderPrefix + "Rested"
	// EditionHeader comes with a probe, and holds the Status.Edition that the agent knows.
	EditionHeader = HeaderPrefix + "Edition"
	// TimedHeader says that the agent times this request, and will post that to TimingsPath.
	TimedHeader = HeaderPrefix + "Timed"
	// ZoneHeader names the agent's zone, if it knows that.
	ZoneHeader = HeaderPrefix + "Zone"
	// BlockHeader allows the gateway to answer with a plan in place of the body.
	// Its value is ReadAhead if the agent has probably fetched those blocks already, and IfShort if it wants no plan
	// for over LongestShort bytes.
	BlockHeader, ReadAhead, IfShort = HeaderPrefix + "Block", "ahead", "short"
	// CrowdHeader allows the gateway to turn a read away with 421, if its block is in great demand.
	CrowdHeader = HeaderPrefix + "Crowd"
	// OffsetHeader and LengthHeader are the part of a ticket's bytes that is wanted.
	OffsetHeader = HeaderPrefix + "Offset"
	LengthHeader = HeaderPrefix + "Length"
	// AheadHeader is for how many milliseconds the client will not need them yet, up to MostAhead. They let others pass for so much longer.
	AheadHeader = HeaderPrefix + "Ahead"
	// OfferHeader holds a relay.Offer for those bytes, and FailedHeader a relay.Failure.
	OfferHeader  = HeaderPrefix + "Offer"
	FailedHeader = HeaderPrefix + "Failed"
	// SecuredHeader says who keeps a download of a linked object safe from an overwrite. Without it the
	// gateway does, as far as it still can, and so a GET gets no plan.
	SecuredHeader = HeaderPrefix + "Secured"
	// ProlongHeader says in a renewal that the download still goes on. The new ticket
	// then lasts for LeastTicketLife at least, but not beyond LongestDownload after its GET.
	ProlongHeader = HeaderPrefix + "Prolong"
	// AskHeader forbids the gateway to commit a write without first asking whether the agent
	// still waits for it. The question is the interim answer 102, or the byte Waiting in an
	// answer that has begun. The agent says yes by sending that byte after the request's
	// body, and never does so once it has given up. A gateway may ask several times.
	AskHeader = HeaderPrefix + "Ask"
	// EarlyHeader says that the agent may answer a part before it is durable. The question of AskHeader then also has
	// the headers of that answer, with its ETag, unless the gateway has lost the bucket. On a Create, it asks for an id with object.EarlyMark.
	EarlyHeader = HeaderPrefix + "Early"
	// AnsweredHeader comes with the later tries of such a part, and holds the request id that its client was given.
	AnsweredHeader = HeaderPrefix + "Answered"
	// WorkingHeader forbids the gateway to begin an answer before it knows the outcome. It sends StatusWorking instead.
	WorkingHeader = HeaderPrefix + "Working"
	// KindHeader says that the agent does not know whether a write's bucket is linked.
	KindHeader = HeaderPrefix + "Kind"
	// RepeatHeader marks a write that another gateway has had. It holds how many milliseconds ago the agent
	// got it, and then, after a space, the last WriteHeader that the agent was sent for it, if any.
	RepeatHeader = HeaderPrefix + "Repeat"
	// SignedHeader holds the DateOf a client's request, which may be empty, if the agent has signed it anew.
	SignedHeader = HeaderPrefix + "Signed"
)

// NotDurableHeader is in an agent's answer to a client whose part it has answered early.
const NotDurableHeader = "X-Mayfly-Not-Yet-Durable"

// The values of SecuredHeader.
const (
	// ByAgent promises, in a GET, that the agent will if it gets a plan. With a ticket it says that the agent does.
	ByAgent = "agent"
	// ByGateway asks for a ticket's bytes only if the gateway can secure them all, and otherwise for 410. Bytes that cannot vanish are secure.
	ByGateway = "gateway"
	// AsSpare asks for them straight from one GET of the bucket, which the agent will probably leave unread.
	AsSpare = "spare"
)

// DateOf returns the date of a request that is signed in its headers, as it is spelt there.
func DateOf(h interface{ Get(name string) string }) string {
	return cmp.Or(h.Get("X-Amz-Date"), h.Get("Date"))
}

// HangUpTime is how long a client that listens while it sends takes to close its connection after a refusal.
const HangUpTime = 250 * time.Millisecond

// Waiting is a byte that no XML document holds, and that begins no request. See AskHeader.
const Waiting = 0

// Headers of answers.
const (
	// WriteHeader comes with the question of AskHeader, and holds the ids of the write's tries. Once the agent
	// has said yes to a question without one, it must not repeat the write.
	WriteHeader = HeaderPrefix + "Write"
	// UnmadeHeader says that the write which RepeatHeader names has not taken effect, and never will.
	// Without it, a refusal of the repeat says nothing about that write, and must not reach the client.
	// In the failure of a write to a linked bucket, it says the same of that write itself.
	UnmadeHeader = HeaderPrefix + "Unmade"
	// ElsewhereHeader comes with a write's 503, if another gateway might succeed.
	ElsewhereHeader = HeaderPrefix + "Elsewhere"
	// LateHeader comes with the 503 of a write that looks late. The Date of that answer must reach the client, whose next
	// attempt shows by it that the client is still there.
	LateHeader = HeaderPrefix + "Late"
	// StrangerHeader comes with the refusal of a request that nobody is known to have signed. An agent does not time it.
	StrangerHeader = HeaderPrefix + "Stranger"
	// LinkedHeader says that a write was to a linked bucket, where none can be repeated.
	LinkedHeader = HeaderPrefix + "Linked"
	// ProofHeader holds the Proof of a status.
	ProofHeader = HeaderPrefix + "Proof"
	// AddressHeader comes with a ProofOfEnd, and holds the address for which that was made.
	AddressHeader = HeaderPrefix + "Address"
	// TicketHeader holds a ticket: the right to the rest of this body, on any gateway.
	TicketHeader = HeaderPrefix + "Ticket"
	// SlackHeader comes with a ticket. It is for how many milliseconds the body should let others pass.
	SlackHeader = HeaderPrefix + "Slack"
	// PlanHeader holds a Plan. The answer then has no body, and its other headers are the client's.
	PlanHeader = HeaderPrefix + "Plan"
	// PositionsHeader comes with a plan, and holds its Positions.
	PositionsHeader = HeaderPrefix + "Positions"
	// PlaceHeader holds a Place. It comes with a plan, and in answer to a KeptHeader.
	PlaceHeader = HeaderPrefix + "Place"
	// SourceHeader comes with StatusReferred, and holds a relay.Source.
	SourceHeader = HeaderPrefix + "Source"
)

const (
	// SmallBody is the longest body that comes without a ticket. An agent takes it
	// whole before it answers its client, and so can simply ask again.
	SmallBody = 16 << 10
	// MaxTicket is enough for the ticket of an object of 10,000 parts.
	MaxTicket = 1 << 20
)

// Status is what a gateway says of itself and of the others.
type Status struct {
	// Cluster names the store. It is empty while a gateway that is starting does not know it.
	Cluster string `json:"cluster"`
	// Address is the gateway's own S3 address, as it appears in Gateways.
	Address string `json:"address"`
	// InTouch means that the gateway can serve, and heard from the catalog a moment ago.
	InTouch  bool `json:"in_touch"`
	Draining bool `json:"draining"`
	// CutOff means that it has not heard from the catalog for as long as agents wait for a silent gateway.
	CutOff bool `json:"cut_off,omitempty"`
	// Overdue means that the catalog is far later with its answers than it has lately been. Only another gateway's status
	// can tell whether the fault is this one's.
	Overdue bool `json:"overdue,omitempty"`
	// Slow means that it serves, but far more slowly than the others.
	Slow bool `json:"slow,omitempty"`
	// Gateways has the S3 address, as host:port, of every live gateway that is not draining.
	Gateways []string `json:"gateways"`
	// Roles has an entry for each of Gateways.
	Roles map[string]Role `json:"roles,omitempty"`
	// Edition changes whenever Gateways or Roles do. Both are left out for an agent that knows it already.
	Edition string `json:"edition,omitempty"`
	// Holder is what the agent that asked should send in HolderHeader. It stays the same when
	// an expiring key is renewed.
	Holder string `json:"holder,omitempty"`
}

// Role is what the roster says of one gateway.
type Role struct {
	// Zone is empty in a store without zones.
	Zone string `json:"zone,omitempty"`
	// Home has the ranges of positions whose home it is in that zone. Each range's end is excluded.
	Home [][2]int `json:"home,omitempty"`
	// Unfit means that it is slow, or cannot use the bucket.
	Unfit bool `json:"unfit,omitempty"`
}

var zoneName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9-]{0,31}$`)

// IsZone reports whether a zone may have a name: up to 32 letters, digits and dashes. It becomes a part of functions' names.
func IsZone(name string) bool { return zoneName.MatchString(name) }

// IsHome reports whether the gateway is the home of a position.
func (r Role) IsHome(p stripe.Position) bool {
	return slices.ContainsFunc(r.Home, func(span [2]int) bool { return span[0] <= int(p) && int(p) < span[1] })
}

// Proof shows that an encoded status was sent in answer to a challenge, by somebody who
// knows the agent's secret key. The label keeps it from being any signature of S3's.
func Proof(secretKey, challenge string, status []byte) string {
	mac := hmac.New(sha256.New, []byte(secretKey))
	fmt.Fprintf(mac, "mayfly status v1\n%q\n%s", challenge, status)
	return hex.EncodeToString(mac.Sum(nil))
}

// ProofOfEnd comes with the refusal of a greeting whose expiring key has expired or been revoked. It shows
// that the gateway at an address could open the key's token, and so may be asked for another.
func ProofOfEnd(secretKey, challenge, address string) string {
	return Proof(secretKey, challenge, []byte("ended at "+address)) // no status begins so
}

// LongestDownload is the longest life of a presigned URL.
const (
	LeastTicketLife = 15 * time.Minute
	LongestDownload = 7 * 24 * time.Hour
)

// TicketLife is how long after its GET the ticket for a body ends, unless it is prolonged. It
// includes the time that a client takes at 100 kB a second.
func TicketLife(length int64) time.Duration {
	return min(LeastTicketLife+time.Duration(length/100_000)*time.Second, 6*time.Hour)
}
