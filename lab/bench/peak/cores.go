package peak

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"mayfly/lab/bench/host"
	"mayfly/lab/bench/slowmotion"
)

// coresPerGbit gives a gateway 8 cores for each 25 Gbit/s.
const coresPerGbit = 8.0 / 25

// corePlan gives each gateway cores of its own, and everything else the others.
type corePlan struct {
	all, others []int
	gateways    [][]int
}

func (c *Command) planCores() (plan corePlan, err error) {
	if plan.all, err = parseCores(c.Cores); err != nil {
		return plan, err
	}
	each := c.Gbit * coresPerGbit / slowmotion.Factor
	if each < 1 || math.Abs(each-math.Round(each)) > 1e-9 {
		return plan, fmt.Errorf("a gateway of %v Gbit/s, slowed %d times, would have %.2f cores, which is not a whole number", c.Gbit, slowmotion.Factor, each)
	}
	whole := int(math.Round(each))
	left := len(plan.all) - whole*c.Gateways
	if left < 1 {
		return plan, fmt.Errorf("the gateways alone need %d of the %d cores: build with a larger SLOW", whole*c.Gateways, len(plan.all))
	}
	plan.others = plan.all[:left]
	plan.gateways = slices.Collect(slices.Chunk(plan.all[left:], whole))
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
