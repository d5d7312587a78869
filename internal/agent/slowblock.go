package agent

import (
	"log/slog"
	"time"

	"mayfly/internal/agent/blocks"
)

// blockTrace is what the log says of a slow block. Nothing else depends on it.
type blockTrace struct {
	request string        // the id of the last request to a gateway, whose own log says what that waited for
	link    time.Duration // how long it waited for this machine's link
	relays  int           // how many other agents it was referred to
	spills  int           // how often it was sent to the bucket
}

// loggedSource logs its block if that is slow.
type loggedSource struct {
	blocks.Source
	block *block
	path  string
	began time.Time
}

// logIfSlow returns the source of a block, with a line in the log for it if the operator wants one.
func (d *download) logIfSlow(source blocks.Source, b *block) blocks.Source {
	if d.config.SlowRead <= 0 {
		return source
	}
	return loggedSource{source, b, d.path, time.Now()}
}

func (s loggedSource) Close() {
	s.Source.Close()
	b := s.block
	if took := time.Since(s.began); took > b.config.SlowRead {
		// The table passes on the block's last bytes only after this call, so it does not wait for the log.
		go b.logger.Info("slow block", "path", s.path, slog.Time("began", s.began), "duration", took,
			"request", b.trace.request, "link", b.trace.link, "relays", b.trace.relays, "spills", b.trace.spills)
	}
}
