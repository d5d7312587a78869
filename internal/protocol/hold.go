package protocol

import "slices"

// These pass between a mount and its agent, and never reach a gateway. No signature may cover them.
const (
	// HoldHeader, on a GET of a whole object, asks the agent to keep that version readable and to send no body. In the
	// answer to a readiness probe, it says that an agent is there, and has the address from which the probe came.
	HoldHeader = HeaderPrefix + "Hold"
	// HeldHeader, in the answer to such a GET, has the id under which the version is held until the connection
	// closes. An answer without it has its usual body if that is under LeastPlanned. A request with it and a Range gets those bytes, or else 410.
	HeldHeader = HeaderPrefix + "Held"
	// AwaitedHeader, on a part, says that a close is waiting for it to be durable. It is then not answered early, since
	// gateways store such parts more cheaply and more slowly.
	AwaitedHeader = HeaderPrefix + "Awaited"
	// TriesHeader, on a change, asks the agent which of its tries may take effect. Before the agent lets a gateway commit, it
	// sends the interim answer 102 with this header, which has the ids of WriteHeader, or else UnnamedTry. The final answer has
	// it too. In the request it is NoTry, or ids that the gateway is to recall first: see RepeatHeader.
	TriesHeader = HeaderPrefix + "Tries"
)

// These values of TriesHeader are no ids.
const (
	NoTry = "none"
	// UnnamedTry is one whose fate nobody records, as in a linked bucket.
	UnnamedTry = "unnamed"
)

// ShortPartsHeader, on a CompleteMultipartUpload, allows parts of object.MinShortPart bytes. In the answer to a
// GetObjectAttributes, it says that the bucket would honour it. See docs/guide/s3-compatibility.md#appends.
const ShortPartsHeader = "X-Amz-Mayfly-Short-Parts"

// Cut returns the plan of the bytes [from, to) of the body, of which there must be some.
func (p Plan) Cut(from, to int64) Plan {
	cut := Plan{First: p.First, Lengths: slices.Clone(p.Lengths), Positions: p.Positions}
	for skipped := int64(0); skipped < from; {
		step := min(from-skipped, cut.Lengths[0])
		cut.Skip(step)
		skipped += step
	}
	count := 0
	for left := to - from; left > 0; count++ {
		cut.Lengths[count] = min(left, cut.Lengths[count])
		left -= cut.Lengths[count]
	}
	cut.Lengths = cut.Lengths[:count]
	cut.Positions = cut.Positions[:min(count, len(cut.Positions))]
	return cut
}
