package agent

import (
	"context"
	"net/http"
	"testing"
	"time"

	"mayfly/internal/agent/route"
)

func TestASearchDoesNotCountAPauseOfItsAgent(t *testing.T) {
	a := &Agent{monitor: &monitor{}}
	a.monitor.current.Store(&route.View{{Address: "a"}})
	s := a.newSearch(t.Context(), route.Search{})
	s.looked = s.looked.Add(-time.Minute)
	_, err := s.run(func(context.Context, string) (*answer, error) {
		return &answer{Response: &http.Response{StatusCode: http.StatusOK}}, nil
	})
	if err != nil {
		t.Error(err)
	}
}
