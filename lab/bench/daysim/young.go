package daysim

import (
	"mayfly/internal/datapath/placing"
	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

// A model of datapath/placing/young.go. It is kinder in one way: a home always has room for a new stripe.

// youngGeneration is the stripes that their homes still have in memory.
type youngGeneration struct {
	stripes map[stripe.ID]bool
	waiting [maxGateways][]stripe.Stripe // for their batch, oldest first
}

// keep has a stripe that has just become durable wait at its home.
func (w *world) keep(s stripe.Stripe) {
	home := w.homeOf(s)
	w.young.stripes[s.ID] = true
	w.young.waiting[home] = append(w.young.waiting[home], s)
	if len(w.young.waiting[home]) == 1 {
		w.after(placing.BatchAge, func() { w.sendBatch(home) })
	}
}

func (w *world) sendBatch(home gateway) {
	for _, s := range w.young.waiting[home] {
		w.distribute(caller{gateway: home}, s, fleet.Written, w.now+coldStartWait, func() { delete(w.young.stripes, s.ID) })
	}
	w.young.waiting[home] = nil
}
