# What talking to instances costs the processors

The Go runtime's monitor thread took 7 % of the processor time of gateways and of instances alike. Package `nonblock` reads and
writes sockets without waking it. On the row `cli`, in three pairs of runs on 8 cores, gateways took 2.60, 2.65 and 2.57 seconds for
each GB against 2.90, 3.04 and 2.67, and instances 1.52, 1.62 and 1.67 against 1.63, 2.02 and 1.66.
