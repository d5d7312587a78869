package reading

import (
	"math"
	"time"

	"mayfly/internal/datapath/limits"
)

// All bytes have a time at which they are due, and every queue on their way serves the
// earliest due first: the line for memory, both directions of the gateway's link (package
// pace), and each instance's own link.
//
// Up to about 64 MB a download takes the same time whatever its size, because all its stripes
// are fetched at once. Its bytes are due as soon as they are asked for, so such downloads are
// served in their order of arrival. A larger download takes longer anyway, and loses little
// by letting those pass. So it gets some slack, in proportion to its size. So do
// the stripes that a stream will not need for a while.
//
// For example, a file of 256 MB is read in ten ranges, and 50 ms later one of 20 MB. The first
// has a slack of 460 ms, so wherever they meet, the second goes first.
// A file that arrives more than 460 ms later does not, so nothing starves.
//
// Slack is no delay: bytes go at once if nothing is due sooner. It has to outlast a burst,
// because bytes that have become overdue hold up every small download behind them.
//
// journal/the-peak.md and journal/the-tail-at-the-peak.md have the reasons for these constants.
const (
	// promptSize is the largest download that has no slack.
	promptSize       = 64e6
	leastSlack       = 100 * time.Millisecond
	slackPerMB       = 1400 * time.Microsecond // about four times what a link of 25 Gbit/s needs
	slackPerDoubling = 200 * time.Millisecond  // without an agent
	// streamRate is how fast a client is assumed to take the bytes ahead of a fetch.
	streamRate = 2e9 // bytes a second
	// rangesPerDownload is how many ranges a request is assumed to be one of, unless
	// its object is too small for that.
	rangesPerDownload = 32
	// mostEqualRanges is into how many ranges a client cuts an object at most, if it does not go by their size.
	mostEqualRanges = 16
	// A range of whole MiB, and of leastSDKRange or more, is taken for an SDK's, which goes on to read all of the object.
	leastSDKRange = 5 << 20
)

// Intent is what is known of the client of a read. The zero value is an ordinary client.
type Intent struct {
	// Skim says that it will probably hang up early.
	Skim bool
	// Entire says that it will probably read all of the object, though perhaps in ranges.
	Entire bool
	// Slack is what SlackOf gives for the client's whole request. Set it if this read is only a part of that request.
	Slack time.Duration
	// SendSlack is further slack, for sending the bytes to the client. Fetches have none of it, since other readers may share them.
	SendSlack time.Duration `cbor:"-"`
	// AwaitsCores, if set, reports whether a write to the client is waiting for the gateway's cores.
	AwaitsCores func() bool `cbor:"-"`
	// Begun says that the read continues a download. It is then not refused for a long line, which would break the
	// download.
	Begun bool `cbor:"-"`
	// InBlocks tells Expect that an agent will ask for each stripe by itself.
	InBlocks bool `cbor:"-"`
	// Unsent says that the bytes stay in this gateway, and so need no turns at its link.
	Unsent bool `cbor:"-"`
	// Stored says that the bytes will be stored again, so they must come from the bucket. A hostile instance
	// can forge a checksum, and whatever is in a cache or on another gateway may have come from one.
	Stored bool `cbor:"-"`
}

// IntentOf describes a client that asks for length bytes of an object. skim says that it will probably hang up early.
func IntentOf(objectSize, length int64, skim bool) Intent {
	entire := isSDKRange(length) || length*mostEqualRanges >= objectSize
	return Intent{Skim: skim, Entire: entire && !skim, Slack: SlackOf(objectSize, length)}
}

func isSDKRange(length int64) bool { return length >= leastSDKRange && length%(1<<20) == 0 }

// SlackOf is how long the bytes of a request can be put off, if it asks for length bytes of an object.
// All ways of reading a whole object have the same, so that its readers stay close enough to share their blocks.
func SlackOf(objectSize, length int64) time.Duration {
	download := min(objectSize, rangesPerDownload*length)
	if isSDKRange(length) {
		download = objectSize
	}
	if download <= promptSize {
		return 0
	}
	return min(leastSlack+time.Duration(download/1e6)*slackPerMB, limits.MaxSlack)
}

// DirectIntent describes a client that has no agent, and asks for length bytes of an object.
//
// Its whole download crosses this gateway's link, where it may meet a whole upload and the other readers of a crowd. So
// its slack grows more slowly, which puts downloads of up to 1 GB before uploads.
//
// A large file that is read in one stream is sent with the slack of one eight times its size. The bare bucket would
// take about that much longer over one stream than over ten ranges. See journal/without-agents.md.
func DirectIntent(objectSize, length int64, skim bool) Intent {
	doublings := math.Log2(max(1, float64(min(objectSize, rangesPerDownload*length))/promptSize))
	intent := IntentOf(objectSize, length, skim)
	intent.Slack = min(time.Duration(doublings*float64(slackPerDoubling)), limits.MaxSlack/2)
	if length == objectSize && intent.Slack > 0 && !skim {
		intent.SendSlack = 3 * slackPerDoubling
	}
	return intent
}

// slack is how long the stream's next fetch can be put off without harm.
func (s *Stream) slack() time.Duration {
	forSize := s.requestSlack
	if s.skim {
		taken := s.given - s.start // it may hang up at any moment
		forSize = SlackOf(taken, taken)
	}
	forDistance := time.Duration(float64(s.fetched-s.given) / streamRate * float64(time.Second))
	return forSize + forDistance
}
