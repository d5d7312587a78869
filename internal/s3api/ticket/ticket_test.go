package ticket

import (
	"reflect"
	"testing"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/store"
	"mayfly/internal/stripe"
)

func TestATicketOpensOnlyUnchangedInTimeAndForItsHolder(t *testing.T) {
	const lifetime = 15 * time.Minute
	ours, now := Sealer{Secret: "ours"}, time.Unix(1_800_000_000, 0)
	want := Ticket{Excerpt: store.Excerpt{Offset: 3, Length: 5 << 30}, Intent: store.Intent{Skim: true, Slack: 7}, Expires: now.Add(lifetime), Bound: now.Add(time.Hour), Grantor: [32]byte{9}}
	want.Linked = `{"Bucket": "refs"}`
	want.Origin = Origin{User: "ada", AccessKey: "a", Bucket: "b", Key: "k\x00<", ReadID: "r", IssuedFrom: "i", Session: "s", Subject: "u"}
	for part := range object.MaxParts {
		want.Blobs = append(want.Blobs, stripe.NewPart(stripe.ContentID{7}, part+1, 8<<20, stripe.Shape{Data: 10, Rows: 64}))
	}
	text, err := ours.Seal(want, "ada")
	if err != nil || len(text) > protocol.MaxTicket {
		t.Fatalf("the largest ticket has %d bytes: %v", len(text), err)
	}
	if got, err := ours.Open(text, "ada", now.Add(lifetime-time.Second)); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("the ticket did not come back as it was sealed: %v", err)
	}
	for name, c := range map[string]struct {
		Sealer
		text, holder string
		age          time.Duration
	}{
		"another holder":  {ours, text, "bob", 0},
		"another cluster": {Sealer{Secret: "theirs"}, text, "ada", 0},
		"expired":         {ours, text, "ada", lifetime + 2*time.Second},
		"changed":         {ours, text[:100] + "AAAAAAAA" + text[108:], "ada", 0},
		"only a salt":     {ours, text[:24], "ada", 0},
		"empty":           {ours, "", "ada", 0},
	} {
		if _, err := c.Open(c.text, c.holder, now.Add(c.age)); err != ErrInvalid {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
