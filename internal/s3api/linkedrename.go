package s3api

// This file renames an object of a linked bucket for a mount, by a copy and a delete. See linked.go and linked/move.go.
//
// That is not the one atomic step that RenameObject promises, since a gateway that dies between them leaves both names.
// So the request must carry a token, which is stored with the copy, and by which its repeat finishes the work.

import (
	"errors"
	"io"
	"maps"
	"net/http"
	"reflect"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/linked"
	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/payload"
)

const renameTokenHeader = metadataPrefix + protocol.WriteName

func (c *linkedHandler) renameObject(route) error {
	if c.header(renameTokenHeader) == "" {
		return apierr.NotImplemented("RenameObject in a linked bucket")
	}
	request, err := c.renameRequest()
	if err != nil {
		return err
	}
	if err := c.takePlaces(1); err != nil {
		return err
	}
	if err := c.change.ExpectLinked(c.ctx, c.link.Names(request)); err != nil {
		return err
	}
	stop := c.keepAlive(time.Now())
	answer, err := c.move(request)
	if errors.Is(err, object.ErrNoSuchKey) || errors.Is(err, object.ErrPreconditionFailed) {
		err = c.finishEarlierMove(*request.Moves, err)
	}
	stop()
	if err != nil {
		return err
	}
	c.set("ETag", answer.Get("ETag"))
	c.set(protocol.VersionHeader, answer.Get(protocol.VersionHeader))
	return c.replyXML("RenameObjectResult", struct{}{})
}

// renameRequest returns the PUT of the new key, with only its conditions.
func (c *linkedHandler) renameRequest() (linked.Request, error) {
	order, err := c.renameOrder()
	if err != nil {
		return linked.Request{}, err
	}
	id := strings.Join(order.FromIf.Match, ",")
	switch {
	case !object.IsID(id) || !reflect.DeepEqual(order.FromIf, object.Condition{Match: []string{id}}) || !reflect.DeepEqual(order.ToIf, c.writeCondition()):
		return linked.Request{}, apierr.InvalidRequest("A rename in a linked bucket must name its source by its id alone, and takes no dates.")
	case order.From == order.To:
		return linked.Request{}, apierr.InvalidRequest("A rename in a linked bucket needs two keys.")
	}
	request := linked.Request{Method: http.MethodPut, Key: c.key, Header: http.Header{}, Moves: &linked.Named{Key: order.From, ID: id}, TellsID: c.asksForID()}
	for _, name := range []string{"If-Match", "If-None-Match"} {
		if list := joined(c.r.Header, name); list != "" {
			request.Header.Set(name, list)
		}
	}
	return request, nil
}

// move returns the headers of the bucket's answer to the copy.
func (c *linkedHandler) move(request linked.Request) (http.Header, error) {
	found, tags, err := c.findNamed(*request.Moves)
	if err != nil {
		return nil, err
	}
	v := found.Version
	grants, err := c.link.Grants(c.ctx, v.Key)
	switch {
	case err != nil:
		return nil, err
	case len(tags) > 0 && !c.mayMoveTags(v.Key), len(grants) > 0 && !c.mayMoveACL():
		return nil, apierr.AccessDenied()
	case found.Archived():
		return nil, errArchived
	case v.Size > maxUpload:
		return nil, s3err.GetCopySourceObjectTooLargeErr(maxUpload)
	}
	setAttributes(request.Header, object.Attributes{Headers: storedHeaders(found.Header), Metadata: c.metadataOfMoved(found)})
	setTags(request.Header, tags)
	maps.Copy(request.Header, found.Placement())
	maps.Copy(request.Header, grants)

	var body io.ReadCloser = http.NoBody
	if v.Size > 0 {
		if body, err = c.link.ReadAtOnce(c.ctx, found, 0, v.Size); err != nil {
			return nil, err
		}
	}
	defer body.Close()
	client := c.whileTagged(c.client(), *request.Moves, tags, object.ErrChanged)
	client = c.whileGranted(client, v.Key, linked.HashOfGrants(grants), object.ErrChanged)
	answer, err := c.sendBytes(request, payload.Promise{Size: v.Size, Algorithm: algorithmOf(v)}, body, client)
	if err != nil {
		return nil, err
	}
	return answer.Header, answer.Body.Close()
}

// whileTagged has a change that carries a version's tags over look at them again under the lock, since no id covers them.
func (c *linkedHandler) whileTagged(client linked.Client, named linked.Named, tags map[string]string, otherwise error) linked.Client {
	check := client.Check
	client.Check = func() error {
		_, now, err := c.findNamed(named)
		if err != nil {
			return err
		}
		if !maps.Equal(now, tags) {
			return otherwise
		}
		return check()
	}
	return client
}

// findNamed fails unless its key holds that version.
func (c *linkedHandler) findNamed(named linked.Named) (found *linked.Object, tags map[string]string, err error) {
	found, err = c.link.LookAfresh(c.ctx, named.Key)
	switch {
	case err != nil:
	case found.Version.ID() != named.ID:
		err = object.ErrPreconditionFailed
	case found.Header.Get(linked.TagCount) != "":
		tags, err = tagsOfVersion(c.ctx, c.link, named.Key, found)
	}
	return found, tags, err
}

// metadataOfMoved sets the request's metadata over the source's, if there is room for it.
func (c *linkedHandler) metadataOfMoved(source *linked.Object) map[string]string {
	both := source.Header.Clone()
	maps.Copy(both, c.r.Header)
	metadata, size := metadataOf(both)
	if size > maxMetadataBytes {
		metadata, _ = metadataOf(source.Header)
	}
	return metadata
}

// finishEarlierMove is for a rename whose condition has failed. If that is because an earlier attempt has made the copy, it
// deletes the source, unless that has been done or the source has been written since. It tells nothing of the target, since a later
// writer may have carried the token over to other bytes.
func (c *linkedHandler) finishEarlierMove(moved linked.Named, refusal error) error {
	target, err := c.link.LookAfresh(c.ctx, c.key)
	if errors.Is(err, object.ErrNoSuchKey) || err == nil && target.Header.Get(renameTokenHeader) != c.header(renameTokenHeader) {
		return refusal
	}
	if err != nil {
		return err
	}
	_, err = c.link.Change(c.ctx, moved.Deletion(), linked.DocumentBody(nil), c.client())
	if err != nil && !errors.Is(err, object.ErrPreconditionFailed) {
		return err
	}
	return nil
}
