package linked

import "testing"

func TestAJoinsNoteIsReadWithOrWithoutItsTryMark(t *testing.T) {
	want := earlierJoin{joiningID: "a.b-c.00ff-30.inprogress", key: "x/y-1.z", upload: "a.b-c", parts: 30}
	for _, mark := range []string{"", newTryMark()} {
		if got := parseJoin(want.joiningID + "/" + want.key + mark); got != want {
			t.Errorf("got %+v", got)
		}
	}
}
