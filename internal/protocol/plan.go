package protocol

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/stripe"
)

// UsualBlock is the size of a part in the AWS CLI and the SDKs, and so of most blocks.
const UsualBlock = 8 << 20

// LeastPlanned is the shortest body that is worth a second round trip, to reach its blocks' homes and the agent's table.
const LeastPlanned = 1 << 20

// LongestShort is the longest body that an agent takes in blocks while it has a crowd, and so reads nothing ahead. A longer
// one is better served by a gateway, which does.
const LongestShort = 4 * UsualBlock

// MostAhead is about how long a link of 25 Gbit/s takes over all that an agent asks for ahead of a client.
const MostAhead = 64 * time.Millisecond

// mostBlocks is more than the largest object has.
const mostBlocks = 2 << 20

var errBadPlan = errors.New("malformed plan")

// Plan cuts a body into blocks. A block is a stripe of the object, or a few small ones, so
// that gateways which serve different blocks never fetch the same bytes. The ends of a range
// may cut the first and the last block short.
type Plan struct {
	// First is the number of the first block, counted from the start of the object.
	First   int64
	Lengths []int64
	// Positions has that of each block's first stripe, from which the block's home follows.
	Positions []stripe.Position
}

// UsualPlan cuts an object's bytes [from, to) as if its blocks were all of the usual size.
func UsualPlan(from, to int64) Plan {
	p := Plan{First: from / UsualBlock}
	for from < to {
		end := min(to, (from/UsualBlock+1)*UsualBlock)
		p.Lengths = append(p.Lengths, end-from)
		from = end
	}
	return p
}

// String encodes a plan, but for its positions. "3 100 8388608*2" is 100 bytes of block 3, and blocks 4 and 5 of 8 MiB each.
func (p Plan) String() string { return fmt.Sprint(p.First, " ", formatRuns(p.Lengths, sameLength)) }

// EncodePositions encodes those. "7 100*3" is the position 7, and three stripes of one blob from 100 on.
func (p Plan) EncodePositions() string { return formatRuns(p.Positions, stripe.Position.After) }

// ParsePlan is the inverse of Plan.String and Plan.EncodePositions. The positions may be left out.
func ParsePlan(text, positions string) (p Plan, err error) {
	first, lengths, _ := strings.Cut(text, " ")
	var firstErr, lengthsErr, positionsErr error
	p.First, firstErr = strconv.ParseInt(first, 10, 64)
	p.Lengths, lengthsErr = parseRuns(lengths, 31, sameLength)
	p.Positions, positionsErr = parseRuns(positions, 16, stripe.Position.After)
	matched := p.Positions == nil || len(p.Positions) == len(p.Lengths)
	if errors.Join(firstErr, lengthsErr, positionsErr) != nil || p.First < 0 || len(p.Lengths) == 0 || slices.Contains(p.Lengths, 0) || !matched {
		return Plan{}, errBadPlan
	}
	return p, nil
}

func sameLength(first int64, _ int) int64 { return first }

// formatRuns writes FIRST*COUNT for values that follow from their first, as nth says.
func formatRuns[T comparable](values []T, nth func(first T, n int) T) string {
	var fields []string
	for len(values) > 0 {
		run := 1
		for run < len(values) && values[run] == nth(values[0], run) {
			run++
		}
		field := fmt.Sprint(values[0])
		if run > 1 {
			field += "*" + strconv.Itoa(run)
		}
		fields = append(fields, field)
		values = values[run:]
	}
	return strings.Join(fields, " ")
}

// parseRuns is the inverse of formatRuns, for values of so many bits.
func parseRuns[T int64 | stripe.Position](text string, bits int, nth func(first T, n int) T) (values []T, err error) {
	for field := range strings.FieldsSeq(text) {
		firstText, runText, repeated := strings.Cut(field, "*")
		if !repeated {
			runText = "1"
		}
		first, firstErr := strconv.ParseUint(firstText, 10, bits)
		run, runErr := strconv.Atoi(runText)
		if firstErr != nil || runErr != nil || run < 1 || run > mostBlocks-len(values) {
			return nil, errBadPlan
		}
		for n := range run {
			values = append(values, nth(T(first), n))
		}
	}
	return values, nil
}

// Skip takes bytes off the front of the first block, and the block itself if none are left.
func (p *Plan) Skip(bytes int64) {
	p.Lengths[0] -= bytes
	if p.Lengths[0] == 0 {
		p.First++
		p.Lengths = p.Lengths[1:]
		p.Positions = p.Positions[min(1, len(p.Positions)):]
	}
}

// Place says which stored bytes a plan stands for, so that an agent can tell when two bodies overlap.
type Place struct {
	// Object is the same for two versions only if they have the same bytes. It grants nothing.
	Object string
	// Offset is where the body begins in the object.
	Offset int64
	// MayKeep is false where the operator has asked for no caches.
	MayKeep bool
	// MayVanish is true for a linked object that can be replaced. See SecuredHeader.
	MayVanish bool
	// OwnKey says that the GET was signed with the agent's key, or a renewal of it.
	OwnKey bool
	// Content is the ContentTag under which an eviction of the object is told.
	Content uint64
	// UnderKMS says that the object is encrypted under a key which its owner can disable.
	UnderKMS bool
}

const placeForm = "%s %d %t %t %t %x %t"

func (p Place) String() string {
	return fmt.Sprintf(placeForm, p.Object, p.Offset, p.MayKeep, p.MayVanish, p.OwnKey, p.Content, p.UnderKMS)
}

// ParsePlace is the inverse of Place.String.
func ParsePlace(text string) (p Place, err error) {
	if _, err := fmt.Sscanf(text, placeForm, &p.Object, &p.Offset, &p.MayKeep, &p.MayVanish, &p.OwnKey, &p.Content, &p.UnderKMS); err != nil || p.Offset < 0 {
		return Place{}, errors.New("the gateway's plan names no object: upgrade the gateways before the agents")
	}
	return p, nil
}
