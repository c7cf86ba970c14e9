set -e; export GOFLAGS="-trimpath -pgo=off"; lab=$PWD/bench/lab
python3 $lab/build.py /tmp/bin/new
for v in join small; do (mkdir /tmp/$v; cp -r go.* api client cmd internal /tmp/$v; cd /tmp/$v; patch -s -p1 < $lab/$v.patch; python3 $lab/build.py /tmp/bin/$v) & done
(cd ../start; python3 $lab/build.py /tmp/bin/old) & wait; ls /tmp/bin/{new,join,small,old}/intentledger
