# Two fleets side by side. Six runs make all pairs of four builds.
n=$(( $(cat /tmp/n 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/n; lab=$(realpath ../candidate/bench/lab)
pairs=(x "new old" "small join" "small new" "old join" "join new" "old small"); set -- ${pairs[$n]}
export AT=52 END=83 SEED=$n AUDIT=1
PORT=14000 taskset -c 0-15 $lab/run.sh /tmp/bin/$1 $PWD/o$n$1 2>/dev/null &
PORT=15000 taskset -c 16-31 $lab/run.sh /tmp/bin/$2 $PWD/o$n$2 2>/dev/null; wait
for b; do echo "== $b"; /tmp/venv/bin/python $lab/short.py $PWD/o$n$b & wait; rm -rf o$n$b; done
