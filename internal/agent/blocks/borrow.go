package blocks

// Borrow takes frames for so many bytes out of the table, or returns nil if it has no room. Borrowers get
// half of the table at most, and leave an eighth for small downloads. Return gives the frames back.
func (t *Table) Borrow(size int64) [][]byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	count := int((size + frameSize - 1) / frameSize)
	if t.borrowed+count > t.frames.total/2 || t.claimed+count > t.frames.total*7/8 {
		return nil
	}
	for t.frames.free() < count {
		t.drop(t.idle[0], ErrDropped)
	}
	t.borrowed += count
	t.claimed += count
	return t.frames.take(count)
}

// Return takes back frames that came from Borrow.
func (t *Table) Return(frames [][]byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.borrowed -= len(frames)
	t.claimed -= len(frames)
	t.frames.give(frames)
	t.rest.Reset(restAfter)
}
