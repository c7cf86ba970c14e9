apiVersion: v2
name: intentledger
description: A replicated coordinator that stops retried AI agents from double-booking.
version: 0.10.0
appVersion: "0.10.0"
kubeVersion: ">=1.30.0-0"
