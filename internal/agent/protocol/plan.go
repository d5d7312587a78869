package protocol

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// UsualBlock is the size of a part in the AWS CLI and the SDKs, and so of most blocks.
const UsualBlock = 8 << 20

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
}

// String encodes a plan. "3 100 8388608*2" is 100 bytes of block 3, and blocks 4 and 5 of 8 MiB each.
func (p Plan) String() string {
	var text strings.Builder
	fmt.Fprint(&text, p.First)
	for rest := p.Lengths; len(rest) > 0; {
		run := 1
		for run < len(rest) && rest[run] == rest[0] {
			run++
		}
		fmt.Fprint(&text, " ", rest[0])
		if run > 1 {
			fmt.Fprint(&text, "*", run)
		}
		rest = rest[run:]
	}
	return text.String()
}

// ParsePlan is the inverse of Plan.String.
func ParsePlan(text string) (Plan, error) {
	fields := strings.Fields(text)
	if len(fields) < 2 {
		return Plan{}, errBadPlan
	}
	first, err := strconv.ParseInt(fields[0], 10, 64)
	if err != nil || first < 0 {
		return Plan{}, errBadPlan
	}
	p := Plan{First: first}
	for _, field := range fields[1:] {
		lengthText, runText, repeated := strings.Cut(field, "*")
		if !repeated {
			runText = "1"
		}
		length, lengthErr := strconv.ParseInt(lengthText, 10, 32)
		run, runErr := strconv.Atoi(runText)
		if lengthErr != nil || runErr != nil || length < 1 || run < 1 || run > mostBlocks-len(p.Lengths) {
			return Plan{}, errBadPlan
		}
		for range run {
			p.Lengths = append(p.Lengths, length)
		}
	}
	return p, nil
}

// Skip takes bytes off the front of the first block, and the block itself if none are left.
func (p *Plan) Skip(bytes int64) {
	p.Lengths[0] -= bytes
	if p.Lengths[0] == 0 {
		p.First++
		p.Lengths = p.Lengths[1:]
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
}

func (p Place) String() string { return fmt.Sprintf("%s %d %t", p.Object, p.Offset, p.MayKeep) }

// ParsePlace is the inverse of Place.String.
func ParsePlace(text string) (p Place, err error) {
	if _, err := fmt.Sscanf(text, "%s %d %t", &p.Object, &p.Offset, &p.MayKeep); err != nil || p.Offset < 0 {
		return Place{}, errors.New("the gateway's plan names no object: upgrade the gateways before the agents")
	}
	return p, nil
}
