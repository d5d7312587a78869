package s3api

// This file passes on reads of a linked bucket's settings, and of its objects' ACLs and locks. See linked.go.

import (
	"bytes"
	"encoding/xml"
	"io"
	"net/http"

	"mayfly/internal/linked"
	"mayfly/internal/s3api/acl"
)

// maxLinkedACL is far more than S3's 100 grants need. It fits in a request's place.
const maxLinkedACL = 256 << 10

// ask passes the request on, and returns the bucket's answer.
func (c *linkedHandler) ask(r route) (*http.Response, error) {
	request, err := c.beginPassing(r)
	if err != nil {
		return nil, err
	}
	return c.link.Ask(c.ctx, request)
}

// passSetting leaves the document as it is. A rule's <ID> is no account, and must not be hidden as a listing's is.
func (c *linkedHandler) passSetting(r route) error {
	answer, err := c.ask(r)
	if err != nil {
		return err
	}
	return c.relay(answer)
}

// passACL adds a grant for the caller, whom the bucket does not know. Nextflow looks for that to see whether it may read or write.
func (c *linkedHandler) passACL(r route) error {
	answer, err := c.ask(r)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	document, err := io.ReadAll(io.LimitReader(linked.WithoutAccounts(answer.Body), maxLinkedACL))
	if err != nil {
		return err
	}
	own := acl.List{{Account: c.caller.User.Name, Permission: acl.Read}}
	if c.link.Admits(c.caller.User.Name, true) && !c.caller.User.ReadOnly && !c.link.Immutable(c.key) {
		own = acl.Private(c.caller.User.Name)
	}
	const list = "<AccessControlList>"
	grant := bytes.NewBufferString(list)
	if err := xml.NewEncoder(grant).EncodeElement(own.Document("").List.Grants, xml.StartElement{Name: xml.Name{Local: "Grant"}}); err != nil {
		return err
	}
	document = bytes.Replace(document, []byte("<AccessControlList/>"), []byte(list+"</AccessControlList>"), 1)
	c.returnHeaders(answer.Header, c.linkedHeaders.reported)
	return c.send(answer.StatusCode, bytes.Replace(document, []byte(list), grant.Bytes(), 1))
}
