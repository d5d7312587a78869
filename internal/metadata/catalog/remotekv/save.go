package remotekv

import (
	"context"
	"errors"

	"mayfly/internal/metadata/commitlog/checkpoint"
)

// Progress is a member's answer to a checkpoint.Request. Both fields are empty while the work goes on.
type Progress struct {
	Folder  string
	Failure string
}

// SavePoller is the member's end of Save. It starts the work unless that has begun, and returns within half a second.
type SavePoller interface {
	PollSave(ctx context.Context, request checkpoint.Request) (Progress, error)
}

// Save implements checkpoint.Saver. That can take minutes, so it asks again and again: a member that stops is soon left.
func (kv *KV) Save(ctx context.Context, r checkpoint.Request) (folder string, err error) {
	request := message{}.number(saveCall).text(r.Token).text(r.Base)
	for _, hash := range r.Damaged {
		request = request.text(hash)
	}
	for folder == "" && err == nil {
		var reply *fields
		if reply, err = call(ctx, request, tryLimit, kv.members.Records); err != nil {
			break
		}
		folder = reply.text()
		if failure := reply.text(); failure != "" {
			return "", errors.New(failure)
		}
		err = reply.err
	}
	return folder, err
}

func serveSave(ctx context.Context, member SavePoller, request *fields) (message, error) {
	r := checkpoint.Request{Token: request.text(), Base: request.text()}
	for request.more() {
		r.Damaged = append(r.Damaged, request.text())
	}
	if request.err != nil {
		return nil, request.err
	}
	progress, err := member.PollSave(ctx, r)
	return message{}.text(progress.Folder).text(progress.Failure), err
}
