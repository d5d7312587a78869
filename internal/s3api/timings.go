package s3api

// This file gives `mayfly report` the times that clients waited: from this gateway if it faces them, and else from their agents.

import (
	"net/http"
	"strings"

	"github.com/fxamacker/cbor/v2"
	"github.com/versity/versitygw/s3err"

	"mayfly/internal/datapath/trace"
	"mayfly/internal/protocol"
	"mayfly/internal/timing"
)

// timing is for a request that has been answered.
func (c *call) timing() timing.Request {
	if c.isAgentCall || c.bucketName == "" || c.header(protocol.TimedHeader) != "" {
		return timing.Request{}
	}
	t := timing.Of(c.r, c.query, c.bucketName+"/"+c.key).Ended(c.start, c.served.Status, c.served.BytesOut, c.served.BytesStored)
	t.ClientTook = c.served.Waits[trace.Send] + c.body.ClientTook()
	return t
}

// A name is bytes, and may have been cut within a character.
var timingsDecoder, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: timing.MostPosted}.DecMode()

func (c agentCall) takeTimings() error {
	c.unobserved = true
	c.polled = true
	body, err := c.readDocument(timing.MaxPost)
	if err != nil {
		return err
	}
	var posted []timing.Request
	if timingsDecoder.Unmarshal(body, &posted) != nil {
		return s3err.GetAPIError(s3err.ErrInvalidRequest)
	}
	for _, t := range posted {
		if bucket := bucketOfHost(t.Host, c.config.Domains); bucket != "" {
			t.Name = bucket + "/" + strings.TrimPrefix(t.Name, "/")
		}
		if !strings.Contains(t.Name, "/") {
			t.Name += "/"
		}
		t.Name = t.Name[:min(len(t.Name), timing.MaxName)]
		if t.Valid() && c.config.Agents.Timed != nil {
			c.config.Agents.Timed(c.agentName(), t)
		}
	}
	return c.reply(http.StatusOK)
}
