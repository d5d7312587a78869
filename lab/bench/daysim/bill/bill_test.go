package bill

import (
	"math"
	"slices"
	"testing"
	"time"
)

func terms() Terms { return Terms{Keep: 24 * time.Hour, GatewayPrice: 0.70, TimeError: 1.5} }

// peak is an hour at 25 GB/s read and 6 written.
func peak() []Minute {
	return slices.Repeat([]Minute{{AtPeak: true, Usage: Usage{
		Seconds: 60, ReadGB: 25 * 60, WrittenGB: 6 * 60, InstanceGBSeconds: 20 * 25 * 60, Commits: 2000 * 60,
	}}}, 60)
}

func idle() []Minute { return slices.Repeat([]Minute{{Usage: Usage{Seconds: 60}}}, 60) }

func find(t *testing.T, items []Item, name string) Dollars {
	t.Helper()
	i := slices.IndexFunc(items, func(item Item) bool { return item.Name == name })
	if i < 0 {
		t.Fatalf("no %q among %v", name, items)
	}
	return items[i].Dollars
}

func TestAPeakHourAndAnIdleOneCostWhatArithmeticSays(t *testing.T) {
	b := terms().Price(slices.Concat(peak(), idle()))
	mayfly, express, cache := b.Offers[0].Items, b.Offers[2].Items, b.Offers[3].Items
	for _, c := range []struct {
		items []Item
		name  string
		want  Dollars
	}{
		{mayfly, "instances' time", Dollars{45, 45}},                   // $30 at 20 GB-s per GB, and the error
		{mayfly, "bucket: the log and its marks", Dollars{1.96, 1.96}}, // 105 PUTs for 50 entries, and 4 marks a second
		{mayfly, "storage", Dollars{8.17, 16.33}},                      // 259 TB: a day's writes at the mean rate
		{express, "fees by the GB", Dollars{123.12, 123.12}},
		{cache, "nodes", Dollars{46.5, 93}},
		{b.Avoidable, "a load balancer as the way in", Dollars{669.6, 669.6}},
	} {
		got := find(t, c.items, c.name)
		if math.Abs(got.PeakHour-c.want.PeakHour) > 0.01 || math.Abs(got.Day-c.want.Day) > 0.01 {
			t.Errorf("%s: %+v; want %+v", c.name, got, c.want)
		}
	}
}

func TestAnHourPaysForTheGatewaysOfItsBusiestMinute(t *testing.T) {
	burst := idle()
	burst[59] = peak()[0]
	b := terms().Price(slices.Concat(idle(), burst, peak()))
	// The peak sends 39 GB/s, which is 13 full links.
	if b.Gateways[0] != 2 || b.Gateways[1] != b.Gateways[2] || b.Gateways[2] < 19 {
		t.Errorf("gateways by the hour: %v", b.Gateways)
	}
	want := 0.70 * float64(2+2*b.Gateways[2])
	if got := find(t, b.Offers[0].Items, "gateways").Day; math.Abs(got-want) > 0.01 {
		t.Errorf("they cost $%.2f; want $%.2f", got, want)
	}
	want = 0.70 * float64(b.Gateways[1]-2) * 59 / 60
	if got := find(t, b.Savings, "gateways paid by the minute").Day; math.Abs(got-want) > 0.01 {
		t.Errorf("paying by the minute saves $%.2f; want $%.2f", got, want)
	}
}

func TestADayWithNoTrafficStillPaysForItsMachines(t *testing.T) {
	total := terms().Price(idle()).Offers[0].Total
	if total.PeakHour != 0 || !(total.Day > 2 && total.Day < 2.1) {
		t.Errorf("%+v for two gateways and three members", total)
	}
}
