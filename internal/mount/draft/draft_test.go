package draft

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// A cell stands for a quarter of a part, so that a model of many parts is a few numbers.
const cell = FirstPart / 4

// model does what a mount does with a draft's answers, beside a plain copy of the file.
type model struct {
	*Draft
	want, opened, published, scratch []int
	upload                           map[int32][]int
}

func resize(cells []int, n int64) []int { return append(cells, make([]int, n)...)[:n] }

func (m *model) read(r Range, base []int) []int {
	got := resize(slices.Clone(m.scratch), r.To/cell)
	for _, run := range m.Inherited(r) {
		copy(got[run.From/cell:], base[run.From/cell:run.To/cell])
	}
	return got[r.From/cell:]
}

func (m *model) write(at, count int64, value int) {
	for _, cells := range []*[]int{&m.want, &m.scratch} {
		*cells = resize(*cells, max(int64(len(*cells)), at+count))
		copy((*cells)[at:], slices.Repeat([]int{value}, int(count)))
	}
	for _, part := range m.Write(Range{at * cell, (at + count) * cell}) {
		m.upload[part.Number] = m.read(part.Range, nil) // which panics unless it is all local
	}
}

func (m *model) truncate(size int64) {
	m.want = resize(m.want, size)
	m.scratch = resize(m.scratch, min(size, int64(len(m.scratch))))
	m.Truncate(size * cell)
}

func (m *model) assemble() (whole []int) {
	for _, part := range m.Parts() {
		switch part.State {
		case Published:
			whole = append(whole, m.published[part.From/cell:part.To/cell]...)
		case Sent:
			whole = append(whole, m.upload[part.Number]...)
		default:
			cells := m.read(part.Range, m.opened)
			m.scratch = resize(m.scratch, max(int64(len(m.scratch)), part.To/cell))
			copy(m.scratch[part.From/cell:], cells)
			m.Fetched(part.Range)
			whole = append(whole, cells...)
		}
	}
	clear(m.upload)
	return whole
}

func TestWhatIsReadAndWhatIsPublishedAreWhatWasWritten(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		opened := random.Perm(random.IntN(20))
		m := &model{Draft: New(int64(len(opened)) * cell), want: slices.Clone(opened), opened: opened, published: opened, upload: map[int32][]int{}}
		if seed%2 == 0 {
			var sizes []int64
			for left := m.Size(); left > 0; left -= sizes[len(sizes)-1] {
				sizes = append(sizes, min(left, (1+random.Int64N(6))*cell))
			}
			m.Adopt(sizes)
		}
		for step := range 40 {
			switch random.IntN(8) {
			case 0:
				m.truncate(random.Int64N(24))
			case 1, 2:
				whole := m.assemble()
				if !slices.Equal(whole, m.want) {
					t.Fatalf("seed %d, step %d: published %v, want %v", seed, step, whole, m.want)
				}
				if random.IntN(3) > 0 {
					m.Publish()
					m.published = whole
					break
				}
				m.Abandon()
				if random.IntN(2) == 0 { // it seemed to fail, but took effect
					m.published = whole
				}
			default:
				m.write(random.Int64N(20), 1+random.Int64N(6), 100+step)
			}
			for _, base := range [][]int{m.opened, m.published} {
				if got := m.read(Range{0, m.Size()}, base); !slices.Equal(got, m.want) {
					t.Fatalf("seed %d, step %d: read %v, want %v", seed, step, got, m.want)
				}
			}
		}
	}
}

func TestOnlyChangedPartsAreSentAndEachOnlyOnceEarly(t *testing.T) {
	d := New(2*FirstPart + 10)
	var sent []int32
	for _, written := range []Range{{FirstPart - 1, FirstPart}, {2 * FirstPart, 3*FirstPart - 1}, {3*FirstPart - 1, 5*FirstPart + 1}, {3 * FirstPart, 4 * FirstPart}} {
		for _, part := range d.Write(written) {
			sent = append(sent, part.Number)
		}
	}
	var states []State
	for _, part := range d.Parts() {
		states = append(states, part.State)
	}
	if !slices.Equal(sent, []int32{3, 4, 5}) || !slices.Equal(states, []State{Changed, Published, Sent, Rewritten, Sent, Changed}) {
		t.Errorf("the parts %v were sent, and the states are %v", sent, states)
	}
}

func TestAnAppendBeginsANewPartUnlessTheLastIsTiny(t *testing.T) {
	const mib = 1 << 20
	d := New(21 * mib)
	d.Adopt([]int64{20 * mib, mib})
	d.Write(Range{21 * mib, 21*mib + 10})
	d.Publish()
	d.Write(Range{21*mib + 10, 22 * mib})
	want := []Part{{1, Range{0, 20 * mib}, Published}, {2, Range{20 * mib, 21 * mib}, Published}, {3, Range{21 * mib, 22 * mib}, Changed}}
	if !slices.Equal(d.Parts(), want) {
		t.Errorf("the parts are %v", d.Parts())
	}
	for _, unfit := range [][]int64{nil, {100 * mib}, {1000, 50 * mib, 50*mib - 1000}, {50 * mib}, {50 * mib, 50 * mib, 0}} {
		d := New(100 * mib)
		if d.Adopt(unfit); d.Uneven() || !slices.Equal(d.Parts(), New(100*mib).Parts()) {
			t.Errorf("%v was adopted", unfit)
		}
	}
}

func TestTheLargestObjectKeepsToS3sLimitsOnParts(t *testing.T) {
	synced := New(1)
	synced.Adopt([]int64{1})
	for i := 0; synced.Size() < MostBytes && i < 9000; i++ { // each time, just enough for a part
		synced.Truncate(min(MostBytes, synced.Size()+sizeOf(i)/unevenBy))
		synced.parts[len(synced.parts)-1].State = Published
	}
	synced.Truncate(MostBytes)
	for least, parts := range map[int64][]Part{5 << 20: New(MostBytes).Parts(), 1 << 20: synced.Parts()} {
		end := int64(0)
		for i, part := range parts {
			if size := part.To - part.From; part.From != end || size > 5<<30 || size < least && i < len(parts)-1 {
				t.Fatalf("after %d comes %+v", end, part)
			}
			end = part.To
		}
		if len(parts) > 10_000 || end != MostBytes {
			t.Errorf("%d parts end at %d", len(parts), end)
		}
	}
}
