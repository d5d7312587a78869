Stands

# On full cores a request waits once, for a place

## The problem

With a whole cluster and 600 clients on three cores, the mean wait is over a second whatever the store does. But writes took four times that, because each of their dozen steps waited behind everybody else's.

## The design

[The entrance](../internal/datapath/entrance/entrance.go) bounds the requests that are inside, where it used to bound their rate. The others wait in one fair line, in which a write has a head start of 0.8 s.
