package stripe

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestADealerMakesTheSameColumnsHoweverTheBytesCome(t *testing.T) {
	key, draw := NewKey("secret"), rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{1, 11, MaxCell, 3*minColumn + 1, 2_700_001, 5 << 20, 10 << 20} {
		s := NewBlob(NewContentID(), int64(size), Shape{Data: 10, Rows: 64, Key: key.ID}).Stripe(0)
		data := make([]byte, size)
		rand.NewChaCha8([32]byte{}).Read(data)
		var got, want Grid
		for _, span := range s.Whole().Cut(PieceRows) {
			_, length := span.InChunk()
			got, want = append(got, nil), append(want, nil)
			last := len(got) - 1
			for range s.Data {
				got[last] = append(got[last], bytes.Repeat([]byte{0xff}, length)) // as a recycled buffer may be
				want[last] = append(want[last], make([]byte, length))
			}
			key.Deal(span, data[span.Start():][:span.Size()], want[last])
		}
		dealer := key.NewDealer(s)
		for rest := bytes.NewBuffer(data); rest.Len() > 0; {
			if rows := (size - rest.Len()) / s.RowSize(); dealer.Rows() != rows {
				t.Fatalf("%d rows are said to be complete, and %d are", dealer.Rows(), rows)
			}
			dealer.Deal(got, rest.Next(1+draw.IntN(300_000)>>draw.IntN(18)))
		}
		joined := func(g Grid) []byte { return bytes.Join(g.Columns(0, int(s.Data)), nil) }
		if !bytes.Equal(joined(got), joined(want)) || dealer.Rows() != s.Rows() {
			t.Errorf("a stripe of %d bytes is dealt wrongly", size)
		}
	}
}
