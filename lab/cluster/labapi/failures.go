package labapi

import (
	"bytes"
	"encoding/json"
	"time"
)

const failureMark = "failed inside a 200: "

// Failure is a change that the object server has failed by itself, as it does now and then in the rough profile.
type Failure struct {
	At  time.Time `json:"at"`
	Key string    `json:"key"`
}

// String is its line in the server's log.
func (f Failure) String() string {
	encoded, _ := json.Marshal(f) // it fails only for a year beyond 9999
	return failureMark + string(encoded)
}

// FailuresIn returns those that the server's log has.
func FailuresIn(log []byte) (all []Failure) {
	for line := range bytes.Lines(log) {
		var f Failure
		if _, encoded, _ := bytes.Cut(line, []byte(failureMark)); json.Unmarshal(encoded, &f) == nil {
			all = append(all, f)
		}
	}
	return all
}
