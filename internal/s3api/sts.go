package s3api

import (
	"net/http"
	"strings"

	"mayfly/internal/cluster/network/connlimit"
	"mayfly/internal/s3api/sts"
)

// isSTSCall also takes a form that is posted to a virtual host's root. S3 has no such request, and a gateway's own name may
// lie under its domain.
func (c *call) isSTSCall() bool {
	if c.config.Sessions.Secret == "" {
		return false
	}
	posted := c.r.Method == http.MethodPost
	if c.bucketName == "" {
		return posted || c.query.Has("Action")
	}
	return posted && c.r.URL.RequestURI() == "/" && strings.HasPrefix(c.header("Content-Type"), "application/x-www-form-urlencoded")
}

// serveSTS hands a call to package sts. Such calls come to the S3 endpoint's root.
func (c *call) serveSTS() error {
	c.speaksSTS = true
	connlimit.Dismiss(c.r) // the signature covers the body, so until all of it is here the sender is a stranger
	request, err := sts.Read(c.r.URL.RawQuery, &c.body)
	if err != nil {
		return err
	}
	c.served.Operation = request.Action
	if err := c.authenticate(request.Payload); err != nil {
		return err
	}
	answer, err := c.sts.Serve(c.ctx, &c.caller, request, c.served.RequestID)
	if answer.Session != nil {
		c.recordSession(answer.Session, answer.IssuedFrom)
		c.served.IssuedKey = answer.IssuedKey
	}
	if err != nil {
		return err
	}
	c.set("Cache-Control", "no-store")
	return c.send(http.StatusOK, answer.Document)
}
