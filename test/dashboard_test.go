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

	// The page opens with what the gateways remember, so a reload finds the chart's start some steps back.
	const start = `parseFloat(document.querySelector("#read .line").getAttribute("d").slice(1))`
	labtest.Eventually(t, patience, func() error {
		must(t, chromedp.Do(page, chromedp.Reload()))
		shows(t, page, "#read .y-axis", `B/s`)
		began, err := chromedp.Run(page, chromedp.Evaluate[float64](start))
		if err == nil && began > 98 {
			err = fmt.Errorf("the chart begins at %v of 100", began)
		}
		return err
	})
	shows(t, page, "#worth", `(?s)The last hour.*Mayfly (paid|did not pay).*from instances.*Plain S3 \(estimate\).*Tasks waited\s+[\d.,]+ s.*Whole bill`)
	_, err := chromedp.Run(page, chromedp.Evaluate[bool](`document.querySelector("#worth-target").value = "s3://none/", document.querySelector("#worth-form").requestSubmit(), true`))
	must(t, err)
	shows(t, page, "#worth", `(?s)This run.*No request was counted`)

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
