package tier

import "time"

// Every fetch has a time at which it is due, and instances send the earliest due first.
//
// Up to about 64 MB a download takes the same time whatever its size, because all its stripes
// are fetched at once. Its fetches are due as soon as they start, so such downloads are
// served in their order of arrival. A larger download takes longer anyway, and loses little
// by letting those pass. So do the stripes that a stream will not need for a while.
//
// For example, a file of 264 MB is read in ten ranges, and 50 ms later one of 20 MB. The first
// has a slack of 200 ms, so wherever they meet at an instance, the second goes first.
// A file that arrives more than 200 ms later does not, so nothing starves.
//
// See journal/bursts.md.

const (
	// promptSize is the largest download that has no slack.
	promptSize = 64e6
	// slackRate turns a download's further bytes into slack, up to maxSlack.
	slackRate = 1e9 // bytes a second
	maxSlack  = 400 * time.Millisecond
	// streamRate is how fast a client is assumed to take the bytes ahead of a fetch.
	streamRate = 2e9 // bytes a second
	// rangesPerDownload is how many ranges a request is assumed to be one of, unless
	// its object is too small for that.
	rangesPerDownload = 16
	// upkeepSlack is that of a fetch which no client is waiting for.
	upkeepSlack = 200 * time.Millisecond
)

// download guesses how many bytes the stream's client is reading, over all its ranges.
func (s *Stream) download() int64 {
	if s.skim {
		return s.given - s.start // it may hang up at any moment
	}
	return min(s.objectSize, rangesPerDownload*(s.end-s.start))
}

// slack is how long the stream's next fetch can be put off without harm.
func (s *Stream) slack() time.Duration {
	forSize := min(timeFor(max(0, s.download()-promptSize), slackRate), maxSlack)
	return forSize + timeFor(s.fetched-s.given, streamRate)
}

func timeFor(bytes int64, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}
