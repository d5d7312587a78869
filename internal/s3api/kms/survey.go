package kms

// Each segment is under the key that was the bucket's default when it arrived, and parts arrive in any order. So no
// choice of segments can stand for a content until it is known which keys they have. A gateway therefore asks about each
// segment once, before it first serves that as old bytes. From then on it asks only about one sample of each key.

import (
	"context"
	"errors"
	"iter"
	"maps"
	"math/big"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// surveyWidth stripes have about 100 segments.
const surveyWidth = 32

// KeyOf reads a byte of a segment from the bucket, and returns the id of its key.
type KeyOf func(ctx context.Context, segment string) (string, error)

// Survey learns the keys of those stripes of a content, each with its place in it, that it has not seen yet. It goes on while the bucket
// answers. If a key is refused, the next Check fails, or finds that the key works again. The survey must then be repeated,
// so it reports whether a refusal has cut it short.
func (c *Checker) Survey(ctx context.Context, content stripe.ContentID, stripes iter.Seq2[int, stripe.Stripe], keyOf KeyOf) (cutShort bool) {
	c.mu.Lock()
	known, seen := c.surveyOf(content)
	refused := known.refused
	inVain := refused || c.hasAskedEnough() || time.Since(known.surveyFailed) < askEvery
	wait := c.patience()
	c.mu.Unlock()
	if inVain {
		return refused
	}

	answered, giveUp := context.WithCancel(ctx)
	defer giveUp()
	silence := time.AfterFunc(wait, giveUp)
	defer silence.Stop()
	var metRefusal atomic.Bool
	var asking errgroup.Group
	asking.SetLimit(surveyWidth)
	for place, s := range stripes {
		if seen.Bit(place) == 1 || answered.Err() != nil {
			continue
		}
		asking.Go(func() error {
			err := c.surveyStripe(answered, known, place, s, keyOf)
			if err == nil {
				silence.Reset(patience)
			} else if errors.Is(err, object.ErrKeyRefused) {
				metRefusal.Store(true)
				giveUp()
			}
			return err
		})
	}
	err := asking.Wait()
	if metRefusal.Load() {
		return true
	}
	if err != nil && ctx.Err() == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		known.surveyFailed = time.Now()
		if !silence.Stop() {
			c.silentUntil = time.Now().Add(outageTime)
		}
	}
	return false
}

// surveyOf returns a content's answers, which are remembered from now on, and a copy of their bits. The caller holds c.mu.
func (c *Checker) surveyOf(content stripe.ContentID) (*answers, *big.Int) {
	known, found := c.contents.Get(content)
	if !found {
		known = &answers{}
		c.contents.Add(content, known)
	}
	return known, new(big.Int).Set(&known.surveyed)
}

func (c *Checker) surveyStripe(ctx context.Context, known *answers, place int, s stripe.Stripe, keyOf KeyOf) (err error) {
	var questions []<-chan singleflight.Result
	for _, segment := range s.Segments() { // a crowd of readers shares each question
		questions = append(questions, c.surveys.DoChan(segment.Key, func() (any, error) { return nil, c.sample(known, segment.Key, keyOf) }))
	}
	for _, question := range questions {
		select {
		case answer := <-question:
			err = errors.Join(err, answer.Err)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		known.surveyed.SetBit(&known.surveyed, place, 1)
	}
	return err
}

// refusedKey stands for the id of a key, which a refusal does not tell.
const refusedKey = "refused"

func (c *Checker) sample(known *answers, segment string, keyOf KeyOf) error {
	c.mu.Lock()
	c.unanswered++
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), outageTime)
	defer cancel()
	key, err := keyOf(ctx, segment)

	c.mu.Lock()
	defer c.mu.Unlock()
	c.unanswered--
	if errors.Is(err, object.ErrKeyRefused) {
		key = refusedKey
		known.refused = true
		known.sampled = time.Now()
	} else if err != nil {
		return err
	}
	c.silentUntil = time.Time{}
	if known.samples == nil {
		known.samples = map[string]string{}
	}
	known.samples[key] = segment
	return err
}

// Samples returns a segment for each key that a content is known to have. Check's question must include them.
func (c *Checker) Samples(content stripe.ContentID) []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if known, found := c.contents.Peek(content); found {
		return slices.Collect(maps.Values(known.samples))
	}
	return nil
}
