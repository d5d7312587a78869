package wire

import "time"

// Version is the version of the payload and of the frames.
const Version = 6

// CallInterval is how often a function may be invoked in the long run. Lambda takes ten
// calls a second for each unit of a function's reserved concurrency, and ours have one.
const CallInterval = 100 * time.Millisecond

// Wake is the payload of an invocation. Invocations only wake an instance and
// tell it who it is; all work goes over the sockets that it dials.
type Wake struct {
	Version int
	Mode    Mode
	// Instance is the copy that the caller means. With Adopt and Dismiss its
	// Boot is ignored: they apply to whichever copy answers.
	Instance Instance
	// Secret is what the instance shows when it dials a gateway.
	Secret []byte `json:",omitempty"`
	// Caller is the address of the invoking gateway. The instance stays awake
	// until it has seen that gateway's hold numbered Hold.
	Caller string `json:",omitempty"`
	Hold   uint32 `json:",omitempty"`
	// Redial says that the caller has no socket from this instance.
	Redial bool `json:",omitempty"`
	// Limited says that the platform refused the caller for coming too soon after the
	// last invocation, and Waited is how long the caller has wanted the instance.
	Limited bool          `json:",omitempty"`
	Waited  time.Duration `json:",omitempty"`
	// Gateways, when given, are all the addresses to keep a socket to: the shard's homes.
	// Most shards have one. A second that finds the instance busy can reach it in no other way.
	Gateways []string `json:",omitempty"`
	// CA, when given, is the PEM authority that gateways' certificates chain to.
	CA string `json:",omitempty"`
}

// Mode is what an invocation is for.
type Mode uint8

const (
	// Serve wakes one particular copy. Any other copy does nothing but say who it
	// is. If its generation is newer, that shows that the caller is the stale one.
	Serve Mode = iota
	// Adopt gives the generation to whichever copy answers.
	Adopt
	// Dismiss makes whichever copy answers exit.
	Dismiss
)

// Woke is the response to an invocation: who really answered.
type Woke struct {
	Boot       Boot
	Generation Generation
	Capacity   int64
	// FirstMiss is set the first time that a copy takes a call meant for another, so that
	// gateways can count such copies once each.
	FirstMiss bool `json:",omitempty"`
	// Ran is how long the invocation took, which is what the platform bills.
	Ran time.Duration
}
