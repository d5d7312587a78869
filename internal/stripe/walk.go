package stripe

// Walk finds offsets in blobs that are laid end to end. It is quickest when they rise.
type Walk struct {
	Blobs []Blob
	// The blob that held the last offset, and where it starts.
	blob      int
	blobStart int64
}

// Locate returns the stripe that holds an offset of the object, and where it starts.
func (w *Walk) Locate(offset int64) (Stripe, int64) {
	if offset < w.blobStart {
		w.blob, w.blobStart = 0, 0
	}
	for offset >= w.blobStart+w.Blobs[w.blob].Size {
		w.blobStart += w.Blobs[w.blob].Size
		w.blob++
	}
	blob := w.Blobs[w.blob]
	index := (offset - w.blobStart) / blob.Stride()
	return blob.Stripe(int(index)), w.blobStart + index*blob.Stride()
}
