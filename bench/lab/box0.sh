n=$(( $(cat n 2>/dev/null || echo 0) + 1 )); echo $n > n; o=$PWD/o$n
if [ $n = 1 ]; then
  export AT=45; END=72 taskset -c 0-15 bench/lab/run.sh $PWD/bin $o 2>/dev/null; /tmp/venv/bin/python bench/lab/an.py $o brief; cat $o/end; grep '^gc ' $o/n0.log | tail -1
else
  MEMRATE=32768 AT=25 END=53 PROF=43 taskset -c 0-15 bench/lab/run.sh $PWD/bin $o 2>/dev/null; cat $o/s0 $o/s1
  bench/lab/top.sh $o $([ $n = 2 ] && echo garbage || echo live) 62 | cut -c1-1850
fi
