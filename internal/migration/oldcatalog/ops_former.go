package oldcatalog

import "mayfly/internal/object"

// undated is a Put, Copy, Delete or Complete from before the catalog settled dates: the
// writer's date stands, and conditions know nothing of shared seconds.
type undated[O Op] struct{ Op O }

func (o undated[O]) code(c *coder) Op { return undated[O]{o.Op.code(c).(O)} }

func (o undated[O]) apply(s *state) error {
	s.undated = true
	defer func() { s.undated = false }()
	return o.Op.apply(s)
}

// deleteIdleBucket is a DeleteBucket that open uploads refuse. Its sender aborted them
// first, and they stayed aborted even if an object arrived and the bucket was kept.
type deleteIdleBucket DeleteBucket

func (o deleteIdleBucket) code(c *coder) Op { codeRef(c, &o.Bucket); return o }

func (o deleteIdleBucket) apply(s *state) error {
	if _, err := s.bucket(o.Bucket); err != nil {
		return err
	}
	if !s.empty(uploadsOf(o.Bucket.Name)) {
		return object.ErrBucketNotEmpty
	}
	return DeleteBucket(o).apply(s)
}

// scanningHorizon is a Horizon that finds its tombstones itself: the first
// maxPage, in key order, that the horizon covers.
type scanningHorizon struct{ Number uint64 }

func (o scanningHorizon) code(c *coder) Op { number(c, &o.Number); return o }

func (o scanningHorizon) apply(s *state) error {
	s.raiseHorizon(o.Number)
	dropped := 0
	for p := range s.ascending(under(condemnedKey)) {
		if *parse(s, p, number[uint64]) < s.head.Horizon {
			s.put(p.Key, nil)
			dropped++
		}
		if dropped == maxPage {
			break
		}
	}
	return nil
}

// Forecast is how a command's sender expected it to be judged. Logs of formats 4 to 6 have them, and nothing heeds them.
type Forecast struct {
	Entry   uint64
	Refusal object.Refusal
	Copy    uint64
}

// forecastFollows stands before a command's fence, and no kind may be given its number.
const forecastFollows = 125

func readOptionalForecast(c *coder) *Forecast {
	if !c.Mark(forecastFollows) {
		return nil
	}
	f := new(Forecast)
	number(c, &f.Entry)
	number(c, &f.Refusal)
	number(c, &f.Copy)
	return f
}
