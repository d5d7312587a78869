# Fair shares of a gateway

See the figures below.
