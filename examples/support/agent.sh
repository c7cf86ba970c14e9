#!/bin/sh
# sh agent.sh BASE_URL ORDER CASE SEED. It does what agent.py does.
set -eu
base=$1 about="\"order\": \"$2\", \"case\": \"$3\"" seed=$4

post() { curl --silent --show-error --fail --max-time 60 "$base$1" --data "{$about, $2}"; }
field() { echo "$2" | sed -E "s/.*\"$1\": ?\"?([0-9]+).*/\1/"; }

refund=$(post /payments/refunds "\"cents\": $((1000 + seed % 9 * 500))")
ticket=$(post /desk/tickets "\"title\": \"Damaged parcel, wording $seed\"")
post /desk/sandboxes "\"region\": \"eu-$((seed % 3))\"" >/dev/null
text="Refunded $(field cents "$refund"); see ticket $(field id "$ticket") (wording $seed)"
post /mail/send "\"to\": \"customer@example.com\", \"text\": \"$text\"" >/dev/null
echo "$text"
