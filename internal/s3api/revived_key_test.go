package s3api_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/s3api"
)

func TestAUserWhoIsPutBackRevivesNoExpiringKey(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		s, ada := withBucket(t, issuesKeys)
		issued := ada.assume("")
		issued.at(s.gateway(issuesKeys, func(c *s3api.Config) { c.Users = c.Users[1:] })).do("GET /bkt", "").is("403 InvalidAccessKeyId")
		if _, err := issued.at(s.gateway(issuesKeys)).sts().GetCallerIdentity(t.Context(), nil); err == nil {
			failure = errors.New("a revoked key works again")
		}
	})
	knownissue.Expect(t, "bugs/restored-user-revives-expiring-keys.md", failure)
}
