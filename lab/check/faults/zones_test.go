package faults

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"mayfly/lab/check/history"
	"mayfly/lab/cluster/labapi"
)

func TestSlowAndZoneEpisodesPlayOnlyByName(t *testing.T) {
	in := &Injector{Cluster: labapi.Cluster{Agents: []string{"a", "b"}, Flags: map[string]string{"zones": "3"}}}
	names := regexp.MustCompile(`.-slow$|^zone-`)
	usual, _ := in.chosen(nil)
	if slices.ContainsFunc(usual, func(e episode) bool { return names.MatchString(e.name) }) {
		t.Error("one of them is in the usual plan")
	}
	if _, picked := in.chosen(names); len(picked) != 7 {
		t.Errorf("a tour of them has %d episodes, want 7", len(picked))
	}
}

func TestAZonesFaultIsRecordedForEachNodeAlone(t *testing.T) {
	whole := history.Fault{Fault: labapi.Fault{Role: labapi.RoleZone, Action: labapi.Cut}, Victims: []string{"zone-0"}}
	var got []string
	for _, f := range shares(whole, []labapi.Process{
		{Role: labapi.RoleGateway, Name: "gateway-0"}, {Role: labapi.RoleGateway, Name: "gateway-3"}, {Role: labapi.RoleCatalog, Name: "catalog-0"},
	}) {
		got = append(append(got, f.Name()), f.Victims...)
	}
	if want := []string{"gateway cut", "gateway-0", "gateway cut", "gateway-3", "catalog cut", "catalog-0"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestATourOfNoEpisodeFails(t *testing.T) {
	err := new(Injector).Tour(t.Context(), regexp.MustCompile("^zone-"))
	if err == nil || !strings.Contains(err.Error(), "--zones=3") {
		t.Errorf("got %v, want an error that names the missing flag", err)
	}
}
