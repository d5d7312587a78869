package daysim

import (
	"time"

	"mayfly/internal/datapath"
	"mayfly/internal/fleet"
	"mayfly/internal/stripe"
)

// A model of datapath/young.go. It is kinder in one way: a home always has room for a new stripe.

// youngGeneration is the stripes that their homes still have in memory.
type youngGeneration struct {
	stripes map[stripe.ID]bool
	waiting [maxGateways][]youngStripe // for their batch, oldest first
}

type youngStripe struct {
	stripe.Stripe
	born time.Duration
}

// keep has a stripe that has just become durable wait at its home.
func (w *world) keep(s stripe.Stripe) {
	home := w.homeOf(s)
	w.young.stripes[s.ID] = true
	w.young.waiting[home] = append(w.young.waiting[home], youngStripe{s, w.now})
	if len(w.young.waiting[home]) == 1 {
		w.after(datapath.BatchAge, func() { w.sendBatch(home) })
	}
}

func (w *world) sendBatch(home gateway) {
	waiting := w.young.waiting[home]
	for ; len(waiting) > 0 && w.now-waiting[0].born >= datapath.LeastAge; waiting = waiting[1:] {
		s := waiting[0].Stripe
		w.distribute(caller{gateway: home}, s, fleet.Written, w.now+coldStartWait, func() { delete(w.young.stripes, s.ID) })
	}
	w.young.waiting[home] = waiting
	if len(waiting) > 0 {
		w.at(waiting[0].born+datapath.BatchAge, func() { w.sendBatch(home) })
	}
}
