package s3api

import "time"

// FollowUsers hands the server one reading of its users file, as of any time.
func (s *Server) FollowUsers(text []byte, readErr error, at time.Time) {
	s.followUsers(text, readErr, at)
}
