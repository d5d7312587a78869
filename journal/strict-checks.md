# Making the checker strict

The runs are being made.
