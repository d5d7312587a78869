package reading

import "mayfly/internal/stripe"

// stripeWalk finds offsets in blobs that are laid end to end. It is quickest when they rise.
type stripeWalk struct {
	blobs []stripe.Blob
	// The blob that held the last offset, and where it starts.
	blob      int
	blobStart int64
}

// locate returns the stripe that holds an offset of the object, and where it starts.
func (w *stripeWalk) locate(offset int64) (stripe.Stripe, int64) {
	if offset < w.blobStart {
		w.blob = 0
		w.blobStart = 0
	}
	for offset >= w.blobStart+w.blobs[w.blob].Size {
		w.blobStart += w.blobs[w.blob].Size
		w.blob++
	}
	blob := w.blobs[w.blob]
	index := (offset - w.blobStart) / blob.Stride()
	return blob.Stripe(int(index)), w.blobStart + index*blob.Stride()
}

func sizeOfBlobs(blobs []stripe.Blob) (size int64) {
	for _, b := range blobs {
		size += b.Size
	}
	return size
}
