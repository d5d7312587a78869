// Package history is the record of a check: every request with its answer, and
// every fault, on one monotonic clock. It holds facts and judges nothing.
package history

import (
	"fmt"
	"strings"
	"time"

	"mayfly/lab/cluster/labapi"
)

// Time counts from the start of the run.
type Time = time.Duration

// Content names the bytes of an object: a serial number, then their length.
// The bytes follow from it, so a reader can check them all. Zero is no object.
type Content uint64

// NewContent names size bytes, fewer than 4 GiB.
func NewContent(serial uint32, size int64) Content { return Content(serial)<<32 | Content(size) }

// Size is the length in bytes.
func (c Content) Size() int64 { return int64(uint32(c)) }

// Striped reports whether the object is large enough to be erasure-coded.
func (c Content) Striped() bool { return c.Size() > 128<<10 }

func (c Content) String() string { return fmt.Sprintf("#%d(%dB)", uint64(c>>32), c.Size()) }

// Version is what a key holds. Every write has a number of its own, which
// travels as user metadata; a copy shares its source's content. The zero
// Version is no object.
type Version struct {
	Write   uint32  `json:"write,omitempty"`
	Content Content `json:"content,omitempty"`
}

// Exists reports whether there is an object.
func (v Version) Exists() bool { return v != Version{} }

func (v Version) String() string {
	if !v.Exists() {
		return "nothing"
	}
	return fmt.Sprintf("w%d:%v", v.Write, v.Content)
}

// Kind is the S3 call of an operation.
type Kind string

// The calls. Begin, Part, Complete and Abort make up a multipart upload.
const (
	Get      Kind = "get"
	Head     Kind = "head"
	List     Kind = "list"
	Put      Kind = "put"
	Copy     Kind = "copy"
	Delete   Kind = "delete"
	Begin    Kind = "begin"
	Part     Kind = "part"
	Complete Kind = "complete"
	Abort    Kind = "abort"

	Rename      Kind = "rename" // its Version is the one that its client has written to the Source
	DeleteMany  Kind = "delete-many"
	CopyPart    Kind = "copy-part"
	ListUploads Kind = "list-uploads" // its Key is an Upload, and its Version exists if that was listed

	AssumeRole Kind = "assume-role" // asks STS for an expiring key
)

// Reads reports whether the call changes nothing.
func (k Kind) Reads() bool {
	return k == Get || k == Head || k == List || k == ListUploads || k == AssumeRole
}

// Outcome is what an answer says.
type Outcome string

// The outcomes. Only after Failed is the fate of a write unknown.
const (
	Done     Outcome = "done"
	Absent   Outcome = "absent"    // 404: no such key, source, upload or spare bucket
	Refused  Outcome = "refused"   // 412: the condition does not hold
	TooShort Outcome = "too-short" // 416: the range starts past the end
	Raced    Outcome = "raced"     // 409: a bucket was deleted while it was being made again
	Denied   Outcome = "denied"    // 400 or 403: the request's Grant gives no right to it
	Broken   Outcome = "broken"    // a GET named its version, then stopped short
	Unsent   Outcome = "unsent"    // no connection was made
	Failed   Outcome = "failed"
)

// Succeeded reports whether the store gave a whole and definite answer.
func (o Outcome) Succeeded() bool { return o != Broken && o != Unsent && o != Failed }

// LinkedPrefix begins every key that is in the linked bucket, and no other.
const LinkedPrefix = "linked/"

// AtOnce is in the name of every key whose parts are sent at the same time.
const AtOnce = "at-once/"

// UploadMark joins a key and an upload's id into the name of a watched upload.
const UploadMark = "?uploadId="

// InvalidPart is the code of a request that finds a part of its upload missing.
const InvalidPart = "InvalidPart"

// StreamKey is the long object that one client reads without a break.
const StreamKey = "stream"

// Quitting is in the name of every key of the clients that give up most of their writes. The kind of write follows it.
const Quitting = "quit-"

// Grant is what a client knew of the key that it signed with, if that was not the run's lasting one.
type Grant struct {
	// Expires is what STS said. Revoked is when the key's parent had left the users file, or zero.
	Expires Time `json:"expires"`
	Revoked Time `json:"revoked,omitempty"`
	// OutOfScope means that the key's policy does not allow this request.
	OutOfScope bool `json:"out_of_scope,omitempty"`
}

// Op is one HTTP request and its answer.
type Op struct {
	Client  int `json:"client"`
	Gateway int `json:"gateway"`
	// Agent means that the request went to an agent, and Gateway is that agent's number.
	Agent bool `json:"agent,omitempty"`
	// Via is the gateway that an agent named with its 503, or whose access log has the write that an agent answered otherwise.
	Via string `json:"via,omitempty"`
	// Bypass means that it went straight to the linked bucket's own server, and not to Mayfly.
	Bypass bool   `json:"bypass,omitempty"`
	Grant  *Grant `json:"grant,omitempty"`
	Kind   Kind   `json:"kind"`
	Key    string `json:"key"` // for List, the prefix
	// Version is what a write offers, or what a read found.
	Version Version `json:"version,omitzero"`
	// IfMatch is the content that the key must hold; for a copy, its Source.
	IfMatch  Content `json:"if_match,omitempty"`
	IfAbsent bool    `json:"if_absent,omitempty"`
	Source   string  `json:"source,omitempty"`
	// Range is the header of a ranged GET, and Offset its first byte.
	Range  string `json:"range,omitempty"`
	Offset int64  `json:"offset,omitempty"`
	// Misdated means that it was signed over 15 minutes off. The SDK sets its clock by a gateway's last answer.
	Misdated bool `json:"misdated,omitempty"`
	// Late means that a proxy held the call's first attempt, to deliver it after the next call.
	// Held is how long the client waited for that attempt before it sent the next.
	Late bool          `json:"late,omitempty"`
	Held time.Duration `json:"held,omitempty"`
	// Listed has every key that may exist under a List's prefix.
	Listed map[string]Content `json:"listed,omitempty"`
	// After is the last key of the page before, if a List continues one.
	After string `json:"after,omitempty"`
	// Each has the key, condition and outcome of every delete of a DeleteMany.
	Each []Op `json:"each,omitempty"`
	// Upload, if the op's upload is watched, names it as a key of its own. That key's
	// versions stand for lists of parts, and Parts is the one that the op leaves.
	Upload string  `json:"upload,omitempty"`
	Parts  Version `json:"parts,omitzero"`
	// Early marks a part whose answer said that it is not durable yet.
	Early bool `json:"early,omitempty"`
	// MayBeClosed marks a part that follows an Abort which was given up.
	MayBeClosed bool `json:"may_be_closed,omitempty"`
	// Expires marks a version that a lifecycle rule may delete at any time.
	Expires bool `json:"expires,omitempty"`
	// Ages marks one that a rule deletes once it is a platform day old.
	Ages bool `json:"ages,omitempty"`
	// Modified is the Last-Modified that a read was given, and IfModifiedSince the one that it quoted.
	Modified        time.Time `json:"modified,omitzero"`
	IfModifiedSince time.Time `json:"if_modified_since,omitzero"`
	// ByDate means that the request did not name IfMatch, but quoted its date. Such a condition may
	// also be refused because its date could mean two versions, so a refusal shows nothing.
	ByDate bool `json:"by_date,omitempty"`
	// Hot marks a read of an object that is read all the time, and Slow one
	// whose client dawdles.
	Hot  bool `json:"hot,omitempty"`
	Slow bool `json:"slow,omitempty"`
	// Crowd marks a request by one of the slow clients of a Stall fault.
	Crowd bool `json:"crowd,omitempty"`
	// Try numbers, from 1, the requests of one call by a client that retries. GaveUp means
	// that such a client stopped waiting for the answer. Instead marks a call that follows
	// a different write of its key, which failed and was not repeated.
	Try     int  `json:"try,omitempty"`
	GaveUp  bool `json:"gave_up,omitempty"`
	Instead bool `json:"instead,omitempty"`

	// The answer began to arrive at Answer, and had ended at Return.
	Call   Time `json:"call"`
	Answer Time `json:"answer"`
	Return Time `json:"return"`
	// Stall is the longest that the client waited without progress.
	Stall     time.Duration `json:"stall"`
	Bytes     int64         `json:"bytes,omitempty"`
	Outcome   Outcome       `json:"outcome"`
	Status    int           `json:"status,omitempty"`
	RequestID string        `json:"request_id,omitempty"`
	Code      string        `json:"code,omitempty"`
	Error     string        `json:"error,omitempty"`
	// Lie says how the answer contradicts itself or the bytes that were written.
	Lie string `json:"lie,omitempty"`
}

// Linked reports whether the request was for the linked bucket.
func (op Op) Linked() bool { return strings.HasPrefix(op.Key, LinkedPrefix) }

// Sent is the earliest time at which the store can have had the request that it answered.
func (op Op) Sent() Time { return op.Call + op.Held }

// Endpoint names the process to which the request was sent.
func (op Op) Endpoint() string {
	if op.Bypass {
		return "bucket"
	}
	if op.Agent {
		return fmt.Sprint("agent-", op.Gateway)
	}
	return fmt.Sprint("gateway-", op.Gateway)
}

func (op Op) String() string {
	text := fmt.Sprintf("%.3fs..%.3fs %s %s %s %v: %s", op.Call.Seconds(), op.Return.Seconds(),
		op.Endpoint(), op.Kind, op.Key, op.Version, op.Outcome)
	if !op.Outcome.Succeeded() {
		text += fmt.Sprintf(" (%d %s)", op.Status, op.Error)
	}
	return text
}

// Fault is one injected fault. It may have been in effect from Asked to
// Undone, and certainly was from Began to Undoing.
type Fault struct {
	labapi.Fault
	Episode string   `json:"episode"`
	Victims []string `json:"victims"`
	Asked   Time     `json:"asked"`
	Began   Time     `json:"began"`
	Undoing Time     `json:"undoing"`
	Undone  Time     `json:"undone"`
}

// The checker makes this fault itself, not through the lab: a crowd of slow, stalled and
// vanishing clients. Its Count is how many of them got as far as being slow.
const (
	RoleClient labapi.Role   = "client"
	Stall      labapi.Action = "stall"
)

// Lose is the action of a Fault that the checker causes by itself: it deletes the Victims from the store's bucket.
const Lose labapi.Action = "lose"

// Finale is the episode that ends every run by killing the cluster.
const Finale = "finale"

// Name is the role and the action.
func (f Fault) Name() string { return string(f.Role) + " " + string(f.Action) }

// Phase is a stretch of the run that is measured as a whole.
type Phase struct {
	Kind    PhaseKind `json:"kind"`
	Episode string    `json:"episode,omitempty"`
	From    Time      `json:"from"`
	To      Time      `json:"to"`
	// Bandwidth is the object store's during a Backlog, in bytes a second.
	Bandwidth float64 `json:"bandwidth,omitempty"`
	// Day is the length of each of the Days. Tombstones is how many the catalog had
	// on the first evening, and TombstonesLeft how many of those on the last.
	Day            time.Duration `json:"day,omitempty"`
	Tombstones     int           `json:"tombstones,omitempty"`
	TombstonesLeft int           `json:"tombstones_left,omitempty"`
}

// PhaseKind says what a Phase measures.
type PhaseKind string

// The phases.
const (
	Recovery  PhaseKind = "recovery" // from an undoing until every gateway has served again
	Rejoin    PhaseKind = "rejoin"   // from an undoing until every member has answered a read again
	Backlog   PhaseKind = "backlog"  // writers offer more than the object store takes
	Calm      PhaseKind = "calm"     // before a storm
	Storm     PhaseKind = "storm"
	RateLimit PhaseKind = "rate-limit" // readers ask for more than the object store answers
	Days      PhaseKind = "days"       // of platform time
	Audit     PhaseKind = "audit"      // every key is read once more
)

// Sample is the state of the machine at one moment.
type Sample struct {
	At   Time    `json:"at"`
	Load float64 `json:"load"`
	// GatewayMemory and AgentMemory are the resident sizes of the largest of each, without an agent's table of blocks.
	AgentMemory   int64        `json:"agent_memory,omitempty"`
	GatewayMemory int64        `json:"gateway_memory,omitempty"`
	Stats         labapi.Stats `json:"stats"`
}

// History is everything that a run recorded.
type History struct {
	Seed    uint64   `json:"seed"`
	Start   string   `json:"start"` // the wall clock at Time zero, to find places in logs
	Faults  []Fault  `json:"faults"`
	Phases  []Phase  `json:"phases"`
	Samples []Sample `json:"samples"`
	// Logged has the status of each request in the gateways' access logs, by its id. It is nil if they were not read.
	Logged map[string]int `json:"logged,omitempty"`
	// FailedChanges has, by key, when the object server failed a change with no fault in force.
	FailedChanges map[string][]Time `json:"failed_changes,omitempty"`
	// Referrals counts the lines there in which an agent was sent to another for a block.
	Referrals int `json:"referrals,omitempty"`
	// Spills counts those in which one was sent to the bucket.
	Spills int  `json:"spills,omitempty"`
	Ops    []Op `json:"-"`
}
