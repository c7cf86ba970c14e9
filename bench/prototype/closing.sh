#!/usr/bin/env bash
step=$(cat /tmp/step 2>/dev/null || echo 0); echo $((step + 1)) >/tmp/step
case $step in
0) for i in 0 1 2 3 4 5; do
    b=old d=start c=0-11; ((i % 2)) && b=new d=candidate c=16-27
    (cd ../$d; PORT=$((17000 + 100 * i)) taskset -c $c bench/fleet.sh /tmp/$b/bin | jq -c "[\"$b\",.calm_p50,.calm_p99,.after_p50,.after_p99,.after_p999,.us_an_effect,.resolved_p99_s,.provider_p99,.serving_again_ms,.node_rss_mib_max,.generator_p99,.fenced,.passed]" >/tmp/r$i) &
    sleep 84
  done; wait; cat /tmp/r[0-5] ;;
1) cd /tmp; taskset -c 6-11 ./floor -node-cpus "0,1 2,3 4,5" -home 2>&1 | head -1 ;;
2) ../candidate/bench/prototype/loads.sh /tmp/old/bin /tmp/new/bin 64k long rising p300 cores4 quota ;;
3) for b in new old new old; do ../shared/peers/batch.sh /tmp/$b ledger -label one -d 4s -lanes 4 -batch 1024 -c 12000 >/dev/null; done; for b in old new; do jq -sc 'map(.PerSec|round)' /tmp/$b/batch.jsonl; done ;;
esac
