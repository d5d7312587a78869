package s3api

// This file gives `mayfly report` the times that clients waited: from this gateway if it faces them, and else from their agents.

import (
	"net/http"

	"github.com/fxamacker/cbor/v2"
	"github.com/versity/versitygw/s3err"

	"mayfly/internal/datapath/trace"
	"mayfly/internal/protocol"
	"mayfly/internal/timing"
)

// timing is for a request that has been answered. A stranger's counts only if it has succeeded, so a stranger adds no names.
func (c *call) timing() timing.Request {
	if c.isAgentCall || c.bucketName == "" || c.header(protocol.TimedHeader) != "" || c.caller.IsStranger() && c.served.Status/100 != 2 {
		return timing.Request{}
	}
	t := timing.Of(c.r, c.query, c.bucketName+"/"+c.key).Ended(c.start, c.served.Status, c.served.BytesOut, c.served.BytesStored)
	t.ClientTook = c.served.Waits[trace.Send] + c.body.ClientTook()
	return t.Named("")
}

// markStranger is for a request that fails. It tells an agent what timing finds out by itself.
func (c *call) markStranger() {
	if c.caller.IsStranger() && c.header(protocol.TimedHeader) != "" {
		c.set(protocol.StrangerHeader, "1")
	}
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
		t = t.Named(bucketOfHost(t.Host, c.config.Domains))
		if t.Valid() && c.config.Agents.Timed != nil {
			c.config.Agents.Timed(c.agentName(), t)
		}
	}
	return c.reply(http.StatusOK)
}
