package identity

// Most addresses can come to lead to a copy of the bucket at any time. So a write is acknowledged only once a majority of
// the members has found it (package witness). That is the witnessed way, and its looks cost a trip to the bucket.
//
// At S3 itself, a bucket's name and its owner lead to one bucket, and the certificate shows that S3 is who answers.
// A node that reaches it so is direct. If the gateway and the leader both are, a write needs no look. No user's setting
// makes a node direct. The lab's flag does, but only at the lab's own server (backing/lab.go).
// An overwrite with segments must wait for its catalog.Claim, so the gateway and the leader look beside that.
// The proof at the start, the guard and the search for gaps stay in both ways.
//
// See journal/direct-writes.md.

import (
	"errors"
	"fmt"
	"log/slog"
	"regexp"

	"mayfly/internal/backing"
	"mayfly/internal/base/awsendpoint"
)

// accessPoint matches the names that S3 takes in place of a bucket's. They can be pointed at another, or lead to a replica.
var accessPoint = regexp.MustCompile(`^arn:|(-s3alias|--ol-s3|--op-s3|\.mrap)$`)

// Qualify reports whether the flags that w was opened with make its node direct, and logs what follows.
func (w *Way) Qualify(flags backing.Flags, logger *slog.Logger) bool {
	if err := CheckDirect(flags); err != nil {
		logger.Info("a majority of the members must see each write in the bucket, which makes writes slower", "because", err)
		return false
	}
	logger.Info("the bucket is at S3 itself, so new keys, parts, deletes and tiny objects need no second node to see them there", "lab", flags.BackingIsS3)
	backing.TrustAddress(w.Bucket)
	return true
}

// CheckDirect returns nil if the flags can lead to one bucket only, and otherwise says why not. It contacts nobody.
func CheckDirect(flags backing.Flags) error {
	endpoint := "" // which the SDK then derives from the region
	if len(flags.BackingEndpoint) > 0 {
		endpoint = flags.BackingEndpoint[0]
	}
	switch err := awsendpoint.CheckS3(endpoint); {
	case flags.BackingIsS3: // the guard then lets no request reach any server but the lab's
		return nil
	case err != nil:
		return err
	case len(flags.BackingEndpoint) > 1:
		return errors.New("--backing-endpoint names several servers")
	case accessPoint.MatchString(flags.BackingBucket):
		return fmt.Errorf("%s names an access point, and not a bucket", flags.BackingBucket)
	case flags.BackingOwner == "":
		return errors.New("--backing-owner is not given")
	}
	return nil
}
