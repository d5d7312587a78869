package peak

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"mayfly/lab/bench/host"
	"mayfly/lab/bench/slowmotion"
)

// coresPerGbit gives a gateway 8 cores for each 25 Gbit/s.
const coresPerGbit = 8.0 / 25

// corePlan gives the gateways cores of their own, and everything else the others. If a gateway is
// due only a fraction of a core, so many share one, which flatters one that is busier than the rest.
type corePlan struct {
	all, others []int
	gateways    [][]int
}

func (c *Command) planCores() (plan corePlan, err error) {
	if plan.all, err = parseCores(c.Cores); err != nil {
		return plan, err
	}
	each := c.Gbit * coresPerGbit / slowmotion.Factor
	if whole := max(each, 1/each); math.Abs(whole-math.Round(whole)) > 1e-9 {
		return plan, fmt.Errorf("a gateway of %v Gbit/s, slowed %d times, would have %.2f cores, which is neither a whole number nor one over such a number", c.Gbit, slowmotion.Factor, each)
	}
	cores, sharers := max(1, int(math.Round(each))), max(1, int(math.Round(1/each)))
	needed := cores * ((c.Gateways-1)/sharers + 1)
	left := len(plan.all) - needed
	if left < 1 {
		return plan, fmt.Errorf("the gateways alone need %d of the %d cores: build with a larger SLOW", needed, len(plan.all))
	}
	plan.others = plan.all[:left]
	for i := range c.Gateways {
		plan.gateways = append(plan.gateways, plan.all[left+i/sharers*cores:][:cores])
	}
	return plan, nil
}

// parseCores reads a list such as 0-7,12. An empty one means all that this process may use.
func parseCores(list string) (cores []int, err error) {
	if list == "" {
		return host.Allowed(), nil
	}
	for span := range strings.SplitSeq(list, ",") {
		from, to, _ := strings.Cut(span, "-")
		first, firstErr := strconv.Atoi(from)
		last, lastErr := strconv.Atoi(cmp.Or(to, from))
		if firstErr != nil || lastErr != nil {
			return nil, fmt.Errorf("--cores must be a list such as 0-7,12, not %q", list)
		}
		for core := first; core <= last; core++ {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

func coreList(cores []int) string {
	names := make([]string, len(cores))
	for i, core := range cores {
		names[i] = strconv.Itoa(core)
	}
	return strings.Join(names, ",")
}
