package memberclient

import (
	"testing"
	"time"

	"google.golang.org/grpc"
)

func TestBulkScansGoToAnotherMemberThatKeepsUp(t *testing.T) {
	r, start := newRouter(t.Context()), time.Now()
	members := []*grpc.ClientConn{{}, {}, {}}
	pass := func(member int, cluster uint64, at time.Duration) {
		r.passed(proof{conn: members[member], cluster: cluster, asked: start.Add(at)})
	}
	expect := func(when string, member int) {
		t.Helper()
		conn := r.aside()
		if conn == r {
			conn = r.current.conn
		}
		if conn != members[member] {
			t.Errorf("%s, a scan does not go to member %d", when, member)
		}
	}
	pass(0, 1, 0)
	expect("with one member", 0)
	pass(1, 1, 0)
	pass(2, 1, time.Millisecond)
	expect("with three", 1)
	pass(0, 1, 2*lagLimit)
	expect("with the others silent", 0)
	pass(2, 1, 2*lagLimit)
	expect("with one of them back", 2)
	r.drop(members[2])
	expect("with that one gone", 0)
	pass(1, 1, 2*lagLimit)
	pass(0, 2, 2*lagLimit+1)
	expect("in a new catalog", 0)
}

func TestASlowMemberIsUsedOnlyIfNoOtherAnswers(t *testing.T) {
	r, start := newRouter(t.Context()), time.Now()
	slow, quick := &grpc.ClientConn{}, &grpc.ClientConn{}
	for i, step := range []struct {
		proof proof
		inUse *grpc.ClientConn
	}{
		{proof{conn: slow, asked: start}, slow},
		{proof{conn: quick, asked: start}, slow},
		{proof{conn: slow, asked: start, slow: true}, slow},
		{proof{conn: quick, asked: start}, quick},
		{proof{conn: slow, asked: start, slow: true, term: 1}, quick},
		{proof{conn: slow, asked: start.Add(2 * lagLimit), slow: true, term: 1}, slow},
		{proof{conn: quick, asked: start.Add(2 * lagLimit), term: 1}, quick},
		{proof{conn: slow, asked: start.Add(2 * lagLimit), term: 1}, quick},
	} {
		r.passed(step.proof)
		if r.current.conn != step.inUse {
			t.Fatalf("after probe %d, the wrong member is in use", i)
		}
	}
}

func TestBulkScansSpareTheLeader(t *testing.T) {
	r, now := newRouter(t.Context()), time.Now()
	inUse, leader, third := &grpc.ClientConn{}, &grpc.ClientConn{}, &grpc.ClientConn{}
	r.passed(proof{conn: inUse, asked: now})
	r.passed(proof{conn: leader, asked: now, leads: true})
	if r.aside() != r {
		t.Error("a scan has left a follower for the leader")
	}
	r.passed(proof{conn: third, asked: now})
	if r.aside() != third {
		t.Error("a scan does not go to the idle follower")
	}
}

func TestCommitsGoStraightToALeaderThatAnswers(t *testing.T) {
	start := time.Now()
	inUse, leader, third := &grpc.ClientConn{}, &grpc.ClientConn{}, &grpc.ClientConn{}
	for name, c := range map[string]struct {
		next proof
		want *grpc.ClientConn // nil is by way of the member in use
	}{
		"it goes on answering":   {proof{conn: leader, asked: start.Add(2 * lagLimit), leads: true}, leader},
		"it is a little behind":  {proof{conn: inUse, asked: start.Add(lagLimit / 2)}, leader},
		"it is silent":           {proof{conn: inUse, asked: start.Add(2 * lagLimit)}, nil},
		"there was an election":  {proof{conn: inUse, asked: start, term: 1}, nil},
		"another leads":          {proof{conn: third, asked: start, term: 1, leads: true}, third},
		"a slow one leads":       {proof{conn: third, asked: start, term: 1, leads: true, slow: true}, third},
		"there is a new catalog": {proof{conn: inUse, asked: start.Add(1), cluster: 1}, nil},
		"it leads in a new term": {proof{conn: leader, asked: start, term: 1, leads: true}, leader},
	} {
		r := newRouter(t.Context())
		r.passed(proof{conn: inUse, asked: start})
		r.passed(proof{conn: leader, asked: start, leads: true})
		before := r.toLeader().(*route)
		r.passed(c.next)
		var got *grpc.ClientConn
		if after, straight := r.toLeader().(*route); straight {
			got = after.conn
		}
		goesOn := c.want == leader && c.next.term == 0
		if got != c.want || goesOn != (before.ended.Err() == nil) {
			t.Errorf("%s: commits go the wrong way, or those under way are not broken off as they should be", name)
		}
	}
}
