package blocks

import "slices"

// Borrow takes frames for so many bytes out of the table, or returns nil if borrowers would then have over half of it.
// Return gives the frames back.
//
// Downloads make room, since they can fetch their bytes again, whereas an upload's are gone. Only the frames that are
// being written to clients, and those of a Hold, cannot be had.
func (t *Table) Borrow(size int64) [][]byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	count := int((size + frameSize - 1) / frameSize)
	if t.borrowed+count > t.frames.total/2 {
		return nil
	}
	t.borrowed += count
	t.claimed += count // at once, so that no download takes the room that is being made
	for t.frames.free() < count {
		if !t.freeSome() {
			t.borrowed -= count
			t.claimed -= count
			return nil
		}
	}
	return t.frames.take(count)
}

// freeSome drops an extent, or reports that none is left. It gives up the lock while it waits for a source to end.
func (t *Table) freeSome() bool {
	if len(t.idle) > 0 {
		t.drop(t.idle[0], ErrDropped)
		return true
	}
	if t.ending > 0 {
		t.ended.Wait()
		return true
	}
	var spare []*extent
	for _, o := range t.objects {
		for _, e := range o.extents {
			if e.holds == 0 {
				spare = append(spare, e)
			}
		}
	}
	if len(spare) == 0 {
		return false
	}
	// What has only been read ahead goes first.
	t.drop(slices.MinFunc(spare, func(a, b *extent) int { return len(a.giving) - len(b.giving) }), ErrDropped)
	return true
}

// Return takes back frames that came from Borrow.
func (t *Table) Return(frames [][]byte) { t.takeBack(frames, &t.borrowed) }

// ReturnSpared takes back frames that came from Spare.
func (t *Table) ReturnSpared(frames [][]byte) { t.takeBack(frames, &t.spared) }

func (t *Table) takeBack(frames [][]byte, count *int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	*count -= len(frames)
	t.claimed -= len(frames)
	t.frames.give(frames)
	t.rest.Reset(restAfter)
}

// Spare is Borrow for one who has another way. It takes only frames that no download claims, and up to a quarter of the table.
// ReturnSpared gives them back.
func (t *Table) Spare(size int64) [][]byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	count := int((size + frameSize - 1) / frameSize)
	if !t.canSpare(count) {
		return nil
	}
	for t.frames.free() < count && len(t.idle) > 0 {
		t.drop(t.idle[0], ErrDropped)
	}
	if t.frames.free() < count {
		return nil
	}
	t.spared += count
	t.claimed += count
	return t.frames.take(count)
}

// CanSpare reports whether Spare would probably succeed.
func (t *Table) CanSpare(size int64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.canSpare(int(size / frameSize))
}

func (t *Table) canSpare(count int) bool {
	return t.spared+count <= t.frames.total/4 && t.claimed+count <= t.frames.total
}
