package s3api_test

import "testing"

// Such a listing is served twice: by the record that its gateway remembers, and then by a fresh one.
func TestAListingOfABucketThatWasMadeAnewGivesItsTurnBack(t *testing.T) {
	t.Parallel()
	s, c := withBucket(t)
	other := s.gateway()
	for range 10 {
		other.do("GET /bkt", "").is("200")
		c.do("DELETE /bkt", "").is("204")
		c.do("PUT /bkt", "").is("200")
	}
}
