package tier

import (
	"math"
	"os"
	"strconv"
	"time"
)

// All bytes have a time at which they are due, and every queue on their way serves the
// earliest due first: the line for memory, both directions of the gateway's link (package
// pace), and each instance's own link.
//
// Up to about 64 MB a download takes the same time whatever its size, because all its stripes
// are fetched at once. Its bytes are due as soon as they are asked for, so such downloads are
// served in their order of arrival. A larger download takes longer anyway, and loses little
// by letting those pass. So do the stripes that a stream will not need for a while.
//
// For example, a file of 264 MB is read in ten ranges, and 50 ms later one of 20 MB. The first
// has a slack of 200 ms, so wherever they meet, the second goes first.
// A file that arrives more than 200 ms later does not, so nothing starves.
//
// See journal/bursts.md and journal/the-peak.md.

func trial(name string, usual float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("TRIAL_"+name), 64); err == nil {
		return v
	}
	return usual
}

var (
	// promptSize is the largest download that has no slack.
	promptSize = int64(trial("PROMPT", 64e6))
	// slackRate turns a download's further bytes into slack, up to maxSlack.
	slackRate = trial("SLACKRATE", 1e9) // bytes a second
	maxSlack  = time.Duration(trial("MAXSLACK", 1000) * 1e6)
	// rangesPerDownload is how many ranges a request is assumed to be one of, unless
	// its object is too small for that.
	rangesPerDownload = int64(trial("RANGES", 32))
	// writeSlack is that of an upload's bytes, which wait for the bucket for twice as long anyway.
	writeSlack = time.Duration(trial("WRITESLACK", 50) * 1e6)

	noSharingFrom = time.Duration(trial("NOSHARE", 1e6) * 1e6)

	perDoubling = trial("DOUBLING", 0) * 1e6

	// usableShare of a link's speed is left for object bytes, after packet headers and small calls.
	usableShare = trial("USABLE", 0.94)
	// sendBurst is how far ahead of the link bytes may be sent. It covers a timer that is late.
	sendBurst = time.Duration(trial("SENDBURST", 1.5) * 1e6)
	// fetchBurst is the same for bytes that are asked for. It is about as long as a stripe takes to arrive.
	fetchBurst = time.Duration(trial("FETCHBURST", 15) * 1e6)
)

const (
	// streamRate is how fast a client is assumed to take the bytes ahead of a fetch.
	streamRate = 2e9 // bytes a second
	// upkeepSlack is that of bytes which no client is waiting for.
	upkeepSlack = 200 * time.Millisecond
)

// Intent is what is known of the client of a read. The zero value is an ordinary client.
type Intent struct {
	// Skim says that it will probably hang up early.
	Skim bool
	// Download is how many bytes it is reading over all its requests, as GuessDownload
	// tells. It is needed only if the read is a part of a client's request.
	Download int64
}

// GuessDownload guesses how many bytes a client is reading, if it asks for length bytes of an object.
func GuessDownload(objectSize, length int64) int64 { return min(objectSize, rangesPerDownload*length) }

// slack is how long the stream's next fetch can be put off without harm.
func (s *Stream) slack() time.Duration {
	download := s.download
	if s.skim {
		download = s.given - s.start // it may hang up at any moment
	}
	forSize := min(timeFor(max(0, download-promptSize), slackRate), maxSlack)
	if perDoubling > 0 {
		forSize = min(time.Duration(perDoubling*math.Log2(float64(max(download, promptSize))/float64(promptSize))), 2*time.Second)
	}
	return forSize + timeFor(s.fetched-s.given, streamRate)
}

func timeFor(bytes int64, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}
