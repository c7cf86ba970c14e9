#!/usr/bin/env bash
# Regenerates src/intentledger/_gen from api/. It needs Go, and requirements-dev.txt on PATH.
set -euo pipefail
cd "$(dirname "$0")/../.."
go tool -modfile=tools/buf/go.mod buf generate --template sdk/python/buf.gen.yaml
