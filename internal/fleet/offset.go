package fleet

import "mayfly/internal/stripe"

const (
	// smallestPart is S3's limit for every part but the last.
	smallestPart = 5 << 20
	// tailFrom is how far a quick download reads ahead, so it asks for any later byte while it
	// still has that many to send. See journal/other-zones-copies.md.
	tailFrom = 192 << 20
)

// LikelyOffset estimates where a stripe starts in its object. It needs only the stripe's name
// and size, so a new owner comes to the same answer. The estimate assumes equal parts,
// and is too low if they have several stripes each.
func LikelyOffset(s stripe.Stripe) int64 {
	inPart := int64(s.ID.Index) * int64(s.Size)
	partSize := max(smallestPart, inPart+int64(s.Size))
	earlierParts := max(0, int64(s.ID.Part())-1)
	return earlierParts*partSize + inPart
}

// IsTail reports whether a stripe lies so deep in its object that read-ahead hides part of a trip to the bucket.
func IsTail(s stripe.Stripe) bool { return !s.ID.Linked() && LikelyOffset(s) >= tailFrom }

// MayBeOfSmallFile reports whether a stripe lies in about the first 64 MB of its object, which are eight parts of the usual size.
func MayBeOfSmallFile(s stripe.Stripe) bool { return s.ID.Part()-1+int(s.ID.Index) < 8 }
