Record

# The peak and its limits, on separate machines

## The first loan: what one link carries

How little slow motion do these machines allow? Their traffic goes through tunnels that use their own cores. Eight machines of 2 to 8 cores send to each other for a few seconds.
