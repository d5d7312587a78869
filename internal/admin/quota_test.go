package admin

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"mayfly/internal/metadata/catalog"
)

type fixedAccounts []catalog.Account

func (a fixedAccounts) Accounts(context.Context) ([]catalog.Account, error) { return a, nil }
func (fixedAccounts) SetQuota(context.Context, catalog.SetQuota) error      { return nil }

func TestRemovingTheQuotaOfAMisspeltUserFails(t *testing.T) {
	c := Config{
		Quotas:  fixedAccounts{{Holder: catalog.Holder{User: "former"}}},
		HasUser: func(name string) bool { return name == "ada" },
		Logger:  slog.New(slog.DiscardHandler),
	}
	for name, want := range map[string]int{"ada": http.StatusOK, "former": http.StatusOK, "aad": http.StatusNotFound} {
		removal, _ := json.Marshal(catalog.SetQuota{Holder: catalog.Holder{User: name}})
		answer := httptest.NewRecorder()
		c.setQuota(answer, httptest.NewRequest(http.MethodPost, quotasPath, strings.NewReader(string(removal))))
		if answer.Code != want {
			t.Errorf("%s: %d %s; want %d", name, answer.Code, answer.Body, want)
		}
	}
}
