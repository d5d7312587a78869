package protocol

// These pass between a mount and a gateway, under the mount's signature. See docs/guide/s3-compatibility.md#ids-of-versions.
const (
	// AskVersionHeader asks for a VersionHeader in the answer.
	AskVersionHeader = "X-Mayfly-Ask-Version"
	// VersionHeader has the id of the version that was read or made. An If-Match takes it in place of an ETag.
	VersionHeader = "X-Mayfly-Version"
	// UnsettledHeader has the time for which an identical write in a linked bucket could still get the same id.
	UnsettledHeader = "X-Mayfly-Version-Unsettled"
	// KeepHeader, on a copy onto itself, keeps the object's encryption, grants and storage class. On a PUT or the start of an
	// upload it has the id of the key's version, of which the new bytes then keep those and the tags.
	KeepHeader = "X-Amz-Mayfly-Keep"
	// WriteName is the entry of an object's metadata by which a writer recognises its own write. A rename in a linked bucket needs one.
	WriteName = "mayfly-write"
)
