apiVersion: v2
name: mayfly
description: An S3-compatible store that keeps hot data in the memory of short-lived functions
version: 0.1.0
# The agent's preStop hook sleeps, and the image has no program for that.
kubeVersion: ">=1.30.0-0"
