package traffic

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mayfly/lab/check/history"
)

// Habit is one way for a client to be slow.
type Habit string

// The habits. One that stops does so at a random point of its body, unless it says where.
const (
	TricklingGet   Habit = "get-trickles"
	StoppingGet    Habit = "get-stops"
	TricklingPut   Habit = "put-trickles"
	StoppingPut    Habit = "put-stops"
	LatePut        Habit = "put-stops-at-9mb"
	StoppingPart   Habit = "part-stops"
	StoppingChunks Habit = "chunks-stop" // aws-chunked
	StoppingXML    Habit = "xml-stops"
	StoppingHead   Habit = "headers-stop"
	// These two are in the linked bucket, and never finish.
	StoppingLinkedGet Habit = "linked-get-stops"
	StoppingLinkedPut Habit = "linked-put-stops"
	// Pecking is not slow, and so is not among the Habits. Such a client reads a few bytes every second.
	Pecking Habit = "many-small-reads"
)

// Habits lists all that this run can have.
func (c *Crowd) Habits() []Habit {
	habits := []Habit{TricklingGet, StoppingGet, TricklingPut, StoppingPut, LatePut, StoppingPart, StoppingChunks, StoppingXML, StoppingHead}
	if c.config.Linked {
		habits = append(habits, StoppingLinkedGet, StoppingLinkedPut)
	}
	return habits
}

const (
	// A crowd reads ranges of crowdBody bytes from objects of sourceSize, of which there
	// is one for every readersPerSource clients. So few of them can share a gateway's fetch.
	crowdBody        = 12_000_000
	sourceSize       = 40 * miB
	readersPerSource = 20
	// A client that trickles moves trickleBytes every trickleEvery: 50 kB/s.
	trickleBytes = 10_000
	trickleEvery = 200 * time.Millisecond
	// One GET or PUT in finisherEvery is finished when the crowd leaves, and is on the record.
	finisherEvery = 10
	bystanderSize = 10_000_000
)

// Crowd is slow clients on one gateway or agent, all under the key that the other clients use.
type Crowd struct {
	*Traffic
	gateway, size int
	uploadID      string

	// Of the current visit.
	leaving context.Context
	slowed  atomic.Int64
}

// NewCrowd writes what a crowd of that size needs.
func (t *Traffic) NewCrowd(ctx context.Context, gateway, size int) (*Crowd, error) {
	crowd := &Crowd{Traffic: t, gateway: gateway, size: size}
	for i := range crowd.sources() {
		op := t.newClient(i).put(ctx, history.Op{Key: sourceKey(i)}, sourceSize)
		if op.Outcome != history.Done {
			return nil, fmt.Errorf("before the slow clients: %v", op)
		}
	}
	if t.config.Linked {
		if err := t.stock(ctx, crowd.linkedSources(), crowd.sources(), sourceSize); err != nil {
			return nil, err
		}
	}
	return crowd, crowd.beginUpload(ctx)
}

func (c *Crowd) sources() int { return 1 + c.size/readersPerSource }

func (c *Crowd) linkedSources() string { return c.linkedPrefix() + "crowd/source-" }

func sourceKey(i int) string { return fmt.Sprint("crowd/source-", i) }

// Visit has the whole crowd arrive at once, with the habits dealt out evenly, and stay
// for a while. Then a few of them finish at full speed, and the rest vanish. Throughout,
// bystanders make the large requests that the crowd could starve. It returns how many of
// the crowd got as far as being slow.
func (c *Crowd) Visit(ctx context.Context, habits []Habit, stay time.Duration) (slowed int) {
	var cancel context.CancelFunc
	c.leaving, cancel = context.WithTimeout(ctx, stay)
	defer cancel()
	c.slowed.Store(0)

	var crowd, bystanders sync.WaitGroup
	for i := range c.size {
		member := c.newClient(c.gateway)
		finishes := i/len(habits)%finisherEvery == 0
		crowd.Go(func() { c.act(ctx, member, habits[i%len(habits)], finishes) })
	}
	present, gone := context.WithCancel(ctx)
	for _, turn := range []func(*client, context.Context){(*client).writeAndReadLarge, (*client).readSource, (*client).deleteLongKeys} {
		bystander := c.newClient(c.gateway)
		bystanders.Go(func() {
			for ; present.Err() == nil; sleep(present, backoff) {
				turn(bystander, ctx)
			}
		})
	}
	crowd.Wait()
	gone()
	bystanders.Wait()
	return int(c.slowed.Load())
}

func (c *client) writeAndReadLarge(ctx context.Context) {
	op := history.Op{Key: "crowd/bystander"}
	c.put(ctx, op, bystanderSize)
	c.get(ctx, op, span{}, nil)
}

func (c *client) readSource(ctx context.Context) {
	c.get(ctx, history.Op{Key: sourceKey(0)}, span{c.between(1, sourceSize-bystanderSize), bystanderSize}, nil)
}

// deleteLongKeys sends a document of about 100 kB.
func (c *client) deleteLongKeys(ctx context.Context) {
	var each []history.Op
	for i := range 100 {
		each = append(each, history.Op{Kind: history.Delete, Key: fmt.Sprint("crowd/", strings.Repeat("x", 1000), i)})
	}
	c.deleteMany(ctx, each)
}

// act plays one member of the crowd.
func (c *Crowd) act(ctx context.Context, member *client, habit Habit, finishes bool) {
	if habit == Pecking {
		c.peck(ctx, member)
		return
	}
	p := &pace{crowd: c, vanishes: !finishes, stopAt: member.random.Int64N(crowdBody)}
	switch habit {
	case TricklingGet, TricklingPut:
		p.stopAt = 0
		p.trickles = true
	case LatePut:
		p.stopAt = 9_000_000
	}
	switch habit {
	case TricklingGet, StoppingGet:
		key := sourceKey(member.random.IntN(c.sources()))
		part := span{member.between(1, sourceSize-crowdBody), crowdBody}
		if finishes {
			member.pace = p
			member.get(ctx, history.Op{Key: key, Crowd: true}, part, nil)
		} else {
			c.getAndVanish(key, part, p)
		}
	case TricklingPut, StoppingPut, LatePut:
		if finishes {
			member.pace = p
			member.put(ctx, history.Op{Key: fmt.Sprint("crowd/upload-", member.id%c.size), Crowd: true}, crowdBody)
		} else {
			c.sendAndVanish(habit, p)
		}
	case StoppingLinkedGet:
		p.vanishes = true
		c.getAndVanish(fmt.Sprint(c.linkedSources(), member.random.IntN(c.sources())), span{member.between(1, sourceSize-crowdBody), crowdBody}, p)
	case StoppingHead:
		c.sendPartOfAHead(member)
	default:
		p.vanishes = true
		c.sendAndVanish(habit, p)
	}
}

func (c *Crowd) peck(ctx context.Context, member *client) {
	c.slowed.Add(1)
	for ; c.leaving.Err() == nil; sleep(c.leaving, time.Second) {
		member.get(ctx, history.Op{Key: hotKey(0), Crowd: true}, span{member.between(1, 100*kiB), 100}, nil)
	}
}

// pace holds up a body: from stopAt on it stops or trickles, until the crowd leaves.
type pace struct {
	crowd    *Crowd
	stopAt   int64
	trickles bool
	vanishes bool // when the crowd leaves, instead of going on at full speed

	body   io.Reader
	watch  *watch // if the request is on the record
	moved  int64
	slowed bool
}

// slow returns the body at the client's pace, which is full speed for most.
func (c *client) slow(ctx context.Context, body io.Reader) io.Reader {
	if c.pace == nil {
		return body
	}
	c.pace.body, c.pace.watch = body, ctx.Value(watchKey{}).(*watch)
	return c.pace
}

func (p *pace) Read(b []byte) (int, error) {
	leaving := p.crowd.leaving
	if p.moved < p.stopAt {
		b = b[:min(int64(len(b)), p.stopAt-p.moved)]
	} else if leaving.Err() == nil {
		p.wait()
		b = b[:min(len(b), trickleBytes)]
	}
	if p.vanishes && leaving.Err() != nil {
		return 0, leaving.Err()
	}
	n, err := p.body.Read(b)
	p.moved += int64(n)
	return n, err
}

func (p *pace) wait() {
	if !p.slowed {
		p.slowed = true
		p.crowd.slowed.Add(1)
	}
	if p.trickles {
		sleep(p.crowd.leaving, trickleEvery)
	} else {
		<-p.crowd.leaving.Done()
	}
	if p.watch != nil {
		p.watch.restart()
	}
}
