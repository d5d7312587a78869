package reading

import (
	"slices"

	"mayfly/internal/datapath/hedge"
	"mayfly/internal/stripe"
)

// extent is the bytes [from, to) of a stripe. A short one needs only the columns that it lies in.
// Turns at a slow bucket are cut from one: see ration.go.
type extent struct {
	stripe   stripe.Stripe
	from, to int
}

// cell names one of a stripe's cells, in the order of their bytes.
type cell struct {
	stripe stripe.Stripe
	index  int
}

// extentOf returns the shortest run of bytes that holds some columns of a span.
func extentOf(span stripe.Span, columns hedge.Columns) extent {
	e := extent{stripe: span.Stripe}
	all := slices.Collect(columns.All())
	lastRow := (span.To - 1) * span.Stripe.RowSize()
	e.from = span.Start() + all[0]*e.perCell()
	e.to = min(lastRow+(all[len(all)-1]+1)*e.perCell(), int(span.Stripe.Size))
	return e
}

// perCell is the object bytes in a cell.
func (e extent) perCell() int { return e.stripe.RowSize() / int(e.stripe.Data) }

func (e extent) firstCell() cell { return cell{e.stripe, e.from / e.perCell()} }

func (e extent) cells() int { return (e.to-1)/e.perCell() + 1 - e.firstCell().index }

func (e extent) endOfCells() int { return (e.firstCell().index + e.cells()) * e.perCell() }

func (e extent) span() stripe.Span { return e.stripe.Cover(e.from, e.to) }

// isShort reports whether it has fewer cells than a row.
func (e extent) isShort() bool { return e.cells() < int(e.stripe.Data) }

// inFirstRow returns the part that lies in its first row.
func (e extent) inFirstRow() extent {
	e.to = min(e.to, (e.span().From+1)*e.stripe.RowSize())
	return e
}

// columns returns those that must be fetched, or 0 for all.
func (e extent) columns() (only hedge.Columns) {
	if !e.isShort() {
		return 0
	}
	for i := range e.cells() {
		only = only.With((e.firstCell().index + i) % int(e.stripe.Data))
	}
	return only
}

// cost is about how many bytes the bucket must send for it.
func (e extent) cost() int64 {
	span := e.span()
	if e.columns() == 0 {
		return int64(span.Size())
	}
	return int64((span.To - span.From) * e.cells() * e.perCell())
}

// cutTo returns the start of the extent that a ration pays for: whole rows, or else cells of one row.
func (e extent) cutTo(ration int64) extent {
	span, row := e.span(), e.stripe.RowSize()
	rows := int(ration) / row
	if rows == 0 || span.To-span.From > lastRows {
		e.to = min(e.to, (span.From+max(1, rows))*row)
	}
	if rows == 0 {
		e.to = min(e.to, (e.firstCell().index+max(1, int(ration)/e.perCell()))*e.perCell())
	}
	return e
}
