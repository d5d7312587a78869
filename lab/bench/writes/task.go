package writes

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"mayfly/lab/bench/load"
	"mayfly/lab/bench/payload"
	"mayfly/lab/bench/pipeline"
)

// verb is what a task does with one of its files.
type verb int

const (
	put      verb = iota
	get           // one GET
	download      // a HEAD and then a GET, as the AWS CLI does
	stat          // a HEAD that must find the file
	poll          // a HEAD that must find nothing
	list          // a listing of the task's folder
)

type step struct {
	verb verb
	name string
	size int64 // for put
}

// taskSteps imitates what Nextflow's head process and a task's wrapper script do around the task's
// compute: 12 files, and 32 requests.
func taskSteps() []step {
	return []step{
		// The head process submits the task, and begins to poll.
		{put, ".command.sh", kB}, {put, ".command.run", 12 * kB}, {put, "samples.csv", 2 * kB},
		{verb: poll, name: ".exitcode"}, {verb: poll, name: ".command.begin"},
		// The wrapper starts, and stages its inputs.
		{verb: download, name: ".command.run"}, {put, ".command.begin", 0},
		{verb: download, name: ".command.sh"}, {verb: download, name: "samples.csv"},
		{verb: stat, name: ".command.begin"}, {verb: poll, name: ".exitcode"},
		// It stores its outputs and logs.
		{put, "result.tsv", 200 * kB}, {put, "report.html", 30 * kB}, {put, "versions.yml", 100},
		{put, ".command.out", kB}, {put, ".command.err", 200}, {put, ".command.trace", 300},
		{put, ".command.log", 1200}, {put, ".exitcode", 1},
		// The head process collects them.
		{verb: download, name: ".exitcode"}, {verb: list},
		{verb: download, name: ".command.trace"}, {verb: download, name: "versions.yml"},
		{verb: stat, name: "result.tsv"}, {verb: stat, name: "report.html"}, {verb: get, name: ".command.out"},
	}
}

// runTask makes a task's requests in a folder of its own, through one endpoint, and checks each answer.
func (p *Player) runTask(ctx context.Context, op *operation) error {
	folder := op.object.Key + "/"
	files := map[string]load.Object{}
	for i, s := range taskSteps() {
		key := folder + s.name
		var err error
		switch s.verb {
		case put:
			files[key] = load.Object{Key: key, Size: s.size, Content: op.object.Content + payload.Content(i)}
			err = p.write(ctx, op, files[key], pipeline.SinglePut)
		case get, download, stat:
			_, err = p.reader.Read(ctx, op.endpoint, files[key], load.Shape{Head: s.verb != get, NoBody: s.verb == stat})
		case poll:
			err = p.expectAbsent(ctx, op.endpoint, key)
		case list:
			err = p.expectListed(ctx, op.endpoint, folder, files)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *Player) expectAbsent(ctx context.Context, endpoint int, key string) error {
	switch _, err := p.store.Head(ctx, endpoint, key); {
	case err == nil:
		return fmt.Errorf("%w: %s should be absent", payload.ErrWrongBytes, key)
	case errors.Is(err, load.ErrNoSuchKey):
		return nil
	default:
		return err
	}
}

func (p *Player) expectListed(ctx context.Context, endpoint int, folder string, files map[string]load.Object) error {
	keys, err := p.store.List(ctx, endpoint, folder)
	if err != nil {
		return err
	}
	if want := slices.Sorted(maps.Keys(files)); !slices.Equal(keys, want) {
		return fmt.Errorf("%w: the listing has %q, not %q", payload.ErrWrongBytes, keys, want)
	}
	return nil
}
