// Package audit tells an auditor who did what: as an access log with one JSON line for each
// request, and as each user's share of the bill.
//
// It guarantees that:
//   - a line holds no secret, signature, token or ticket, because it quotes no header and no query;
//   - no request waits for the log's disk, and the log's memory and disk are both bounded;
//   - a line that cannot be written is counted, and the log itself says so once it can.
//
// docs/guide/audit.md describes the fields.
package audit

import (
	"time"

	"mayfly/internal/s3api"
)

// maxName is the longest key that S3 allows. A refused request may name a longer one.
const maxName = 1024

// Entry is one line of the access log.
type Entry struct {
	Time      time.Time `json:"time"` // when the request arrived
	Gateway   string    `json:"gateway"`
	RequestID string    `json:"request_id"`
	Remote    string    `json:"remote"`
	User      string    `json:"user"`
	AccessKey string    `json:"access_key,omitempty"`
	// These describe an expiring key that signed the request, or that the request issued: the access
	// key that it comes from, its ROLE/NAME, and the subject of its web identity if it has one.
	IssuedFrom string `json:"issued_from,omitempty"`
	Session    string `json:"session,omitempty"`
	Subject    string `json:"subject,omitempty"`
	// IssuedKey is the new access key. Lines that name nothing but that key are traced through it.
	IssuedKey string `json:"issued_key,omitempty"`
	// ReadID and AgentKey are set when an agent presents a ticket: the id of the GET that
	// the ticket came from, and the agent's own access key.
	ReadID   string `json:"read_id,omitempty"`
	AgentKey string `json:"agent_key,omitempty"`
	// AnsweredAs is set when an agent sends a part again that it has answered early: the request id that the client was given.
	// It is the line's own id if the try failed after the agent could answer it.
	AnsweredAs string `json:"answered_as,omitempty"`

	Operation  string   `json:"operation"`
	Bucket     string   `json:"bucket,omitempty"`
	Key        string   `json:"key,omitempty"`
	CopySource string   `json:"copy_source,omitempty"`
	Deleted    []string `json:"deleted,omitempty"`
	Attempted  []string `json:"attempted,omitempty"`

	Status int    `json:"status"`
	Error  string `json:"error,omitempty"`
	// BytesRead and BytesWritten count objects' bytes alone, without listings, errors or framing.
	BytesRead    int64   `json:"bytes_read"`
	BytesWritten int64   `json:"bytes_written"`
	Milliseconds float64 `json:"duration_ms"`
}

// gap is the line that stands where lines were lost.
type gap struct {
	Time    time.Time `json:"time"`
	Gateway string    `json:"gateway"`
	Lost    int64     `json:"lost_lines"`
}

// EntryOf describes a request that the named gateway has served.
func EntryOf(gateway string, s s3api.Served) Entry {
	e := Entry{
		Time: s.Start.UTC(), Gateway: gateway, RequestID: s.RequestID, Remote: s.Remote,
		User: s.User, AccessKey: s.AccessKey, ReadID: s.ReadID, AgentKey: s.AgentKey, AnsweredAs: s.AnsweredAs,
		IssuedFrom: s.IssuedFrom, Session: s.Session, Subject: s.Subject, IssuedKey: s.IssuedKey,
		Operation: s.Operation, Bucket: shortened(s.Bucket), Key: shortened(s.Key),
		CopySource: s.CopySource, Deleted: s.Deleted, Attempted: s.Attempted,
		BytesRead: s.BytesSpilled, Status: s.Status, Error: s.Code, Milliseconds: float64(s.Duration.Microseconds()) / 1000,
	}
	if s.Broken {
		e.Error = "BrokenBody"
	}
	if succeeded := s.Status/100 == 2; succeeded && s.IsRead() {
		e.BytesRead = s.BytesOut
	} else if succeeded {
		e.BytesWritten = s.BytesStored
	}
	return e
}

func shortened(name string) string { return name[:min(len(name), maxName)] }
