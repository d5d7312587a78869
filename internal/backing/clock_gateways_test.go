package backing_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
)

func TestAMemberGoesByTheClockThatAllGatewaysAgreeWith(t *testing.T) {
	const slow, none = -4 * time.Second, time.Duration(1)
	type telling struct {
		gateway      int
		ahead, pause time.Duration
	}
	for name, c := range map[string]struct {
		told []telling
		want time.Duration
	}{
		"no gateway":                   {nil, none},
		"the member's":                 {[]telling{{}, {gateway: 1}}, 0},
		"the bucket's":                 {[]telling{{ahead: slow}, {gateway: 1, ahead: slow}}, slow},
		"one each":                     {[]telling{{}, {gateway: 1, ahead: slow}}, none},
		"neither":                      {[]telling{{ahead: 3 * slow}}, none},
		"a telling that was held up":   {[]telling{{}, {ahead: slow}}, 0},
		"a clock that was put back":    {[]telling{{}, {ahead: slow}, {ahead: slow}}, slow},
		"a gateway that has gone":      {[]telling{{ahead: slow, pause: time.Minute}, {gateway: 1}}, 0},
		"an election, with no telling": {[]telling{{pause: time.Minute}}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			bucket := serve(t, func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Date", time.Now().Add(slow).UTC().Format(http.TimeFormat))
			})
			bucket.Get(t.Context(), "key")
			clock := backing.ClockOf(bucket)
			for _, told := range c.told {
				clock.NoteGateway(fmt.Sprint(told.gateway), time.Now().Add(told.ahead))
				time.Sleep(told.pause)
			}
			if got := clock.Agreed(); got.IsZero() != (c.want == none) || !got.IsZero() && time.Until(got) != c.want {
				t.Errorf("%s: at %v the agreed time is %v", name, time.Now(), got)
			}
		})
	}
}
