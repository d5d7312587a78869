package limits

import (
	"context"
	"time"

	"mayfly/internal/base/pace"
)

// The link sends the bytes that are due earliest. Slack is how long bytes can be put off, and reading/due.go
// explains it. journal/the-peak.md and journal/the-tail-at-the-peak.md have the reasons for these constants.
const (
	// MaxSlack is the most slack that a download has for its size.
	MaxSlack = 2 * time.Second
	// PartSlack is the slack of a stripe that is being written, if it has UsualPart bytes or more.
	PartSlack = 800 * time.Millisecond
	// UsualPart is the size of the parts that most clients upload.
	UsualPart = 8 << 20

	// usableShare of a link's speed is left for object bytes, after packet headers and small calls.
	usableShare = 0.95
	// sendBurst is how far ahead of the link bytes may be sent. It covers a timer that is late.
	sendBurst = 1500 * time.Microsecond
	// FetchBurst is the same for bytes that are asked for. It is about as long as a stripe takes to arrive.
	FetchBurst = 15 * time.Millisecond
)

// NewLinks returns the two directions of a link that carries so many bytes a second each way.
func NewLinks(rate float64) (inbound, outbound *pace.Link) {
	return pace.New(usableShare*rate, FetchBurst), pace.New(usableShare*rate, sendBurst)
}

// WriteSlack is how long so many bytes that are being written can be put off. A part has to wait for
// the bucket anyway. A small file hardly takes up the link, so it need not let others pass.
func WriteSlack(bytes int64) time.Duration {
	return PartSlack * time.Duration(min(bytes, UsualPart)) / UsualPart
}

// PassThrough waits until bytes that are only passing between a client and a linked bucket may
// use the gateway's link. They come a small step at a time, and each step waits for the one before.
// So a step gets only its share of a part's slack, or a small body would be put off for seconds.
func (s *Shared) PassThrough(ctx context.Context, bytes int64) {
	s.Inbound.Count(bytes)
	s.Outbound.Wait(ctx, time.Now().Add(WriteSlack(bytes)), bytes)
}
