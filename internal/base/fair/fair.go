// Package fair shares a resource between users, in proportion to their weights.
//
// Wherever work waits in a gateway, it waits in a [Queue]: for the cores, the link, memory
// and the bucket. So a user who sends a thousand requests at once delays only those, and one who
// sends a single request has it served next. Nothing is set aside: a user who is alone in a
// queue gets the whole resource, in order of due time. See journal/fair-shares.md.
package fair

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"mayfly/internal/base/bydue"
)

// User is an account of the users file. The zero User stands for work that is nobody's or
// everybody's, and has the weight 1.
type User struct {
	Name   string
	Weight float64
}

// Charge is what so much of a resource counts for this user, when users are compared.
func (u User) Charge(amount int64) float64 { return float64(amount) / cmp.Or(u.Weight, 1) }

type userKey struct{}

// WithUser returns a context whose work is charged to u. That decides only the order of work, never a right.
func WithUser(ctx context.Context, u User) context.Context {
	return context.WithValue(ctx, userKey{}, u)
}

// UserOf returns the user of WithUser, or else the zero User.
func UserOf(ctx context.Context) User {
	u, _ := ctx.Value(userKey{}).(User)
	return u
}

// Queue holds items that wait for one resource. The zero value is ready. It is not safe for concurrent use.
//
// It does start-time fair queueing. Each user has a lane, in order of due time, and a count of what that lane
// has been served. The lane with the lowest count goes next. A lane that has been empty starts level with the
// one served last, so being idle earns a place at the front, but no credit.
type Queue[T comparable] struct {
	lanes  []*lane[T] // those that have items, or are ahead of level
	level  float64    // the count of the lane that was served last, before its item was added to it
	length int
	cost   int64
}

type lane[T comparable] struct {
	user    User
	served  float64
	entries []entry[T]
}

type entry[T comparable] struct {
	item       T
	since, due time.Time
	cost       int64
}

// Len is the number of items.
func (q *Queue[T]) Len() int { return q.length }

// LenOf is the number of one user's items.
func (q *Queue[T]) LenOf(u User) int {
	if l := q.laneOf(u); l != nil {
		return len(l.entries)
	}
	return 0
}

// Cost returns the sum of the items' costs.
func (q *Queue[T]) Cost() int64 { return q.cost }

// Push adds an item that will take cost of the resource. It goes behind those of its user that are due no later.
func (q *Queue[T]) Push(u User, item T, due time.Time, cost int64) {
	l := q.laneOf(u)
	if l == nil {
		l = &lane[T]{served: q.level}
		q.lanes = append(q.lanes, l)
	}
	l.user = u // its weight may have changed
	l.entries = bydue.Insert(l.entries, entry[T]{item, time.Now(), due, cost}, func(e entry[T]) time.Time { return e.due })
	q.length++
	q.cost += cost
}

func (q *Queue[T]) laneOf(u User) *lane[T] {
	for _, l := range q.lanes {
		if l.user.Name == u.Name {
			return l
		}
	}
	return nil
}

func (q *Queue[T]) nextLane() (next *lane[T]) {
	for _, l := range q.lanes {
		if len(l.entries) > 0 && (next == nil || l.served < next.served) {
			next = l
		}
	}
	return next
}

// Peek returns the item that Pop would. The queue must not be empty.
func (q *Queue[T]) Peek() T { return q.nextLane().entries[0].item }

// Pop takes out the item whose turn it is, and charges its user. The queue must not be empty.
func (q *Queue[T]) Pop() T {
	l := q.nextLane()
	e := l.entries[0]
	l.entries[0] = entry[T]{}
	l.entries = l.entries[1:]
	q.level = l.served
	l.served += l.user.Charge(e.cost)
	q.shrink(e.cost)
	return e.item
}

// Remove takes out an item, if it is there, and charges nobody.
func (q *Queue[T]) Remove(item T) (found bool) {
	for _, l := range q.lanes {
		if i := slices.IndexFunc(l.entries, func(e entry[T]) bool { return e.item == item }); i >= 0 {
			cost := l.entries[i].cost
			copy(l.entries[1:], l.entries[:i]) // the oldest give up first, so this is the shorter side
			l.entries[0] = entry[T]{}
			l.entries = l.entries[1:]
			q.shrink(cost)
			return true
		}
	}
	return false
}

// shrink notes that an item has gone. Once nobody waits, nobody owes anything.
func (q *Queue[T]) shrink(cost int64) {
	q.cost -= cost
	q.length--
	q.lanes = slices.DeleteFunc(q.lanes, func(l *lane[T]) bool { return q.length == 0 || len(l.entries) == 0 && l.served <= q.level })
	if q.length == 0 {
		q.level = 0
	}
}

// Waits is how long each user's oldest work has waited, by the user's name.
type Waits map[string]time.Duration

// Add notes a piece of work that has waited since then.
func (w Waits) Add(user string, since time.Time) { w[user] = max(w[user], time.Since(since)) }

// Longest is the longest of all users' waits, or 0.
func (w Waits) Longest() (longest time.Duration) {
	for _, wait := range w {
		longest = max(longest, wait)
	}
	return longest
}

// AddWaits adds the queue's items.
func (q *Queue[T]) AddWaits(to Waits) {
	for _, l := range q.lanes {
		if len(l.entries) > 0 {
			to.Add(l.user.Name, slices.MinFunc(l.entries, func(a, b entry[T]) int { return a.since.Compare(b.since) }).since)
		}
	}
}

// Head returns the first of a user's items, if it has any.
func (q *Queue[T]) Head(u User) (first T, found bool) {
	if l := q.laneOf(u); l != nil && len(l.entries) > 0 {
		return l.entries[0].item, true
	}
	return first, false
}

// Heads yields each user who has items, with the first of them.
func (q *Queue[T]) Heads() iter.Seq2[User, T] {
	return func(yield func(User, T) bool) {
		for _, l := range q.lanes {
			if len(l.entries) > 0 && !yield(l.user, l.entries[0].item) {
				return
			}
		}
	}
}
