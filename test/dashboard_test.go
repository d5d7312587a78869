package test

import (
	"context"
	"fmt"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"

	"mayfly/lab/cluster/labtest"
)

func TestDashboardShowsReadsOutlivingAStorm(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--gateway-cache=0", "--churn=0", "--profile=brief", "--min-instances=24", "--gateway-flag=--admin-password=sesame")
	gateway(c, 0).makeBucket(t)
	defer keepBusy(t, gateway(c, 1))()

	allocator, cancel := chromedp.NewExecAllocator(t.Context(), append(chromedp.DefaultExecAllocatorOptions[:], chromedp.NoSandbox, chromedp.WSURLReadTimeout(patience))...)
	defer cancel()
	page, cancel := chromedp.NewContext(allocator)
	defer cancel()
	withLogin := regexp.MustCompile(`//`).ReplaceAllString(c.Dashboard, "//admin:sesame@")
	must(t, chromedp.Do(page, chromedp.Navigate(withLogin)))

	shows(t, page, "#fleet-summary", `^[2-3]\d of 32 instances`)
	shows(t, page, "#read", `[1-9][\d.]* [kM]B/s`)
	shows(t, page, "#gateways", `(?s)gateway-0\s+ready.*gateway-1\s+ready`)

	shows(t, page, "#read .y-axis", `(?s)B/s.*B/s.*0`)
	shows(t, page, "#read .x-axis", `\d\d:\d\d:\d\d`)

	// The chart's first point must keep its time, and so only move to the left.
	const start = `parseFloat(document.querySelector("#read .line").getAttribute("d").slice(1))`
	var before float64
	labtest.Eventually(t, patience, func() (err error) {
		before, err = chromedp.Run(page, chromedp.Evaluate[float64](start))
		if err == nil && before > 99.5 {
			err = fmt.Errorf("the chart begins at %v of 100", before)
		}
		return err
	})
	must(t, chromedp.Do(page, chromedp.Reload()))
	shows(t, page, "#read .y-axis", `B/s`)
	if after, err := chromedp.Run(page, chromedp.Evaluate[float64](start)); err != nil || after > before {
		t.Errorf("the chart began at %v, and after a reload at %v (%v)", before, after, err)
	}

	must(t, chromedp.Do(page, chromedp.Click("#storm")))
	shows(t, page, "#legend-lost", `^[1-9]\d* just lost`)
	must(t, chromedp.Do(page, chromedp.Click("#zombies")))
	shows(t, page, "#lab-result", `Duplicated [1-9]`)
	must(t, chromedp.Do(page, chromedp.Click("#heal")))
	shows(t, page, "#verdict", `Healthy`)
	if s := stats(t, c).Instances; s.Killed == 0 {
		t.Errorf("the buttons did nothing: %+v", s)
	}
}

// shows waits until an element's text matches pattern.
func shows(t *testing.T, page context.Context, selector, pattern string) {
	t.Helper()
	labtest.Eventually(t, patience, func() error {
		text, err := chromedp.Run(page, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%q).innerText", selector)))
		if err == nil && !regexp.MustCompile(pattern).MatchString(text) {
			err = fmt.Errorf("%s shows %q; want %s", selector, text, pattern)
		}
		return err
	})
}
