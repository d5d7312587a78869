package check

import (
	"os"
	"path/filepath"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

// noteFailedChanges gives the history those that the object server has logged.
func noteFailedChanges(recorder *history.Recorder, logs string) error {
	log, err := os.ReadFile(filepath.Join(logs, "backing.log"))
	failed := map[string][]history.Time{}
	for _, f := range labapi.FailuresIn(log) {
		failed[f.Key] = append(failed[f.Key], recorder.At(f.At))
	}
	recorder.Update(func(h *history.History) { h.FailedChanges = failed })
	return err
}
