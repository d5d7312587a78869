package peak

// This file says what each read waited for, from the lines that agents and gateways log under --slow-read.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"mayfly/lab/bench/peak/traffic"
)

// explainingFlags have gateways and agents log every block.
func explainingFlags() []string { return []string{"--slow-read=1us", "--log-format=json"} }

// slowLine is an agent's "slow block", or a gateway's "slow read" for the same Request.
type slowLine struct {
	Msg, Path, Request string
	Began              time.Time
	Duration, Link     time.Duration
	Relays, Spills     int
	Waited             map[string]time.Duration
	gateway            string
}

func (l slowLine) end() time.Time { return l.Began.Add(l.Duration) }

func readSlowLines(file string) (lines []slowLine, err error) {
	text, err := os.ReadFile(file)
	for line := range bytes.Lines(text) {
		var l slowLine
		if json.Unmarshal(line, &l) == nil && (l.Msg == "slow block" || l.Msg == "slow read") {
			lines = append(lines, l)
		}
	}
	return lines, err
}

// explainFromLogsBeside explains runs on separate machines. Each file of records has its node's log beside it.
func (p pool) explainFromLogsBeside(files []string) error {
	for _, run := range p {
		logs := map[string]string{}
		for _, file := range files {
			part, err := readResult(file)
			if err != nil {
				return err
			}
			for node := range part.Usage.Separate {
				if part.Traffic == run.Traffic {
					logs[node] = filepath.Join(filepath.Dir(file), nodeLog)
				}
			}
		}
		if err := run.explain(func(node string) string { return logs[node] }); err != nil {
			return err
		}
	}
	return nil
}

// explain fills in the causes of the run's reads.
func (r *result) explain(logOf func(node string) string) error {
	atGateways := map[string]slowLine{}
	for i := range r.Setup.Gateways {
		lines, err := readSlowLines(logOf(gatewayName(i)))
		if err != nil {
			return err
		}
		for _, l := range lines {
			l.gateway = gatewayName(i)
			atGateways[l.Request] = l
		}
	}
	if r.Setup.WayIn == throughDNS {
		for i, record := range r.Records {
			if last, logged := atGateways[record.Request]; logged {
				r.Records[i].Causes, r.Records[i].Gateway = causesWithoutAgent(record, last), last.gateway
			}
		}
		return nil
	}
	for machine := range r.Traffic.Machines {
		lines, err := readSlowLines(logOf(machineName(machine)))
		if err != nil {
			return err
		}
		byKey := map[string][]slowLine{}
		for _, l := range lines {
			l.Waited, l.gateway = atGateways[l.Request].Waited, atGateways[l.Request].gateway
			_, key, _ := strings.Cut(strings.TrimPrefix(l.Path, "/"), "/")
			key = strings.TrimSuffix(key, traffic.StockSuffix)
			byKey[key] = append(byKey[key], l)
		}
		for i, record := range r.Records {
			if record.Machine != machine || !isRead(record) {
				continue
			}
			// Another task of the machine may have read the file earlier or later.
			blocks := slices.DeleteFunc(slices.Clone(byKey[record.Key]), func(l slowLine) bool {
				return l.end().Sub(r.Start) < record.Due || l.Began.Sub(r.Start) > record.Due+record.Wait
			})
			if len(blocks) > 0 {
				last := slices.MaxFunc(blocks, func(a, b slowLine) int { return a.end().Compare(b.end()) })
				r.Records[i].Causes, r.Records[i].Gateway = causesOf(record, blocks, last, r.Start), last.gateway
			}
		}
	}
	return nil
}

// causesOf divides a read's wait. A small read asks for all its blocks at once, so only the last to end
// matters. A larger one is held up by many in turn, and is divided as their summed time is.
func causesOf(read traffic.Record, blocks []slowLine, last slowLine, start time.Time) map[string]time.Duration {
	causes := map[string]time.Duration{}
	if traffic.Classes()[0].Holds(read.Size) {
		last.addTo(causes, 1)
		causes["plan"] = last.Began.Sub(start) - read.Due
		causes["client"] = read.Due + read.Wait - last.end().Sub(start)
		return causes
	}
	var all time.Duration
	for _, b := range blocks {
		all += b.Duration
	}
	for _, b := range blocks {
		b.addTo(causes, float64(read.Wait)/float64(all))
	}
	return causes
}

// causesWithoutAgent divides a read's wait by its last request. Its earlier requests count as the client's time.
func causesWithoutAgent(read traffic.Record, last slowLine) map[string]time.Duration {
	causes := map[string]time.Duration{"client": read.Wait - last.Duration}
	last.addTo(causes, 1)
	return causes
}

// addTo adds a block's time. Its agent and its gateway can wait at the same moment, and the first cause then counts.
func (l slowLine) addTo(causes map[string]time.Duration, scale float64) {
	left := l.Duration
	add := func(cause string, waited time.Duration) {
		waited = min(waited, left)
		left -= waited
		causes[cause] += time.Duration(scale * float64(waited))
	}
	add("own link", l.Link)
	if l.Spills > 0 {
		add("spill", left)
	}
	if l.Relays > 0 {
		add("relay", left)
	}
	for _, phase := range slices.Sorted(maps.Keys(l.Waited)) {
		if phase != "send" { // that is the gateway's wait for the agent, or for the network
			add(phase, l.Waited[phase])
		}
	}
	add("send", left)
}

func rankedCauses(r traffic.Record) []string {
	return slices.SortedFunc(maps.Keys(r.Causes), func(a, b string) int { return cmp.Compare(r.Causes[b], r.Causes[a]) })
}

// describeCauses lists those that make up a twentieth of a wait or more, the largest first.
func describeCauses(read traffic.Record) string {
	var words []string
	for _, cause := range rankedCauses(read) {
		if waited := read.Causes[cause]; waited >= read.Wait/20 {
			words = append(words, fmt.Sprint(cause, " ", waited.Milliseconds()))
		}
	}
	if read.MetFullHost {
		words = append(words, "on a full host")
	}
	return strings.Join(words, ", ")
}
