package fair

import (
	"strings"
	"testing"
	"time"
)

var light, heavy = User{"l", 1}, User{"h", 3}

func fill(q *Queue[string], u User, items int, cost int64) {
	for range items {
		q.Push(u, u.Name, time.Time{}, cost)
	}
}

func take(q *Queue[string], items int) (order string) {
	for range items {
		order += q.Pop()
	}
	return order
}

func TestUsersWhoWaitGetSharesByWeightWhateverTheirItemsCost(t *testing.T) {
	var q Queue[string]
	fill(&q, light, 5000, 1)
	fill(&q, heavy, 500, 10)
	order := take(&q, 1300)
	if l, h := strings.Count(order, "l"), 10*strings.Count(order, "h"); l < 990 || h < 2970 {
		t.Errorf("with the weights 1 and 3, they got %d and %d", l, h)
	}
}

func TestANewcomerGoesFirstButHasSavedNothing(t *testing.T) {
	var q Queue[string]
	fill(&q, light, 1000, 1)
	take(&q, 500)
	fill(&q, User{Name: "n"}, 1000, 1)
	if order := take(&q, 100); order[0] != 'n' || strings.Count(order, "n") != 50 {
		t.Errorf("the order was %s", order)
	}
}

func TestAUserWithOneLargeItemAtATimeStillPaysForIt(t *testing.T) {
	var q Queue[string]
	fill(&q, light, 1000, 1)
	large := 0
	for fill(&q, User{Name: "n"}, 1, 100); q.Len() > 1; {
		if q.Pop() == "n" {
			large++
			fill(&q, User{Name: "n"}, 1, 100)
		}
	}
	if large != 10 {
		t.Errorf("%d items of 100 were served beside 1,000 of 1", large)
	}
}

func TestOneUsersItemsGoInOrderOfDueTimeAndThenOfArrival(t *testing.T) {
	var q Queue[string]
	for i, due := range []int64{2, 1, 2, 0, 1} {
		q.Push(light, "abcde"[i:i+1], time.Unix(due, 0), 1)
	}
	if !q.Remove("b") || q.Remove("b") {
		t.Error("an item can be removed once, and only once")
	}
	if first, order := q.Peek(), take(&q, q.Len()); first != "d" || order != "deac" {
		t.Errorf("%s was first, and the order was %s", first, order)
	}
}
