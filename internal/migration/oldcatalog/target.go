package oldcatalog

import (
	"mayfly/internal/object"
)

// target returns the bucket and the key that an op changes. The ops of upkeep have neither.
func target(op Op) (object.BucketRef, string) {
	switch o := op.(type) {
	case CreateBucket:
		return object.BucketRef{Name: o.Bucket.Name}, ""
	case SetBucket:
		return o.Bucket, ""
	case DeleteBucket:
		return o.Bucket, ""
	case deleteIdleBucket:
		return o.Bucket, ""
	case Put:
		return o.Bucket, o.Version.Key
	case Copy:
		return o.Bucket, o.Key
	case SetObject:
		return o.Bucket, o.Key
	case Delete:
		return o.Bucket, o.Key
	case CreateUpload:
		return o.Bucket, o.Upload.Key
	case AnnouncePart:
		return o.Bucket, o.Key
	case PutPart:
		return o.Bucket, o.Key
	case Complete:
		return o.Bucket, o.Version.Key
	case Abort:
		return o.Bucket, o.Key
	case ExpireUpload:
		return o.Bucket, o.Key
	}
	return object.BucketRef{}, ""
}
