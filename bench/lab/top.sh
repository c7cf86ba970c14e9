#!/bin/bash
# top.sh OUT garbage|live N
case $2 in
garbage) a="-sample_index=alloc_space -unit=MB -base $1/a0.pb";;
live) a="-sample_index=inuse_objects";;
esac
go tool pprof -top -nodefraction=0 -hide='^(slices|bytes|strings|runtime|maps|sync)\.' $a ${MORE:-} $1/a1.pb 2>/dev/null | awk '/^Showing/{print $(NF-1)} $2~/%/&&$5~/%/{n=$6; sub(/\[.*\]/,"",n); sub(/.*\//,"",n); gsub(/[(*)]/,"",n); v=$1+0; printf (v>999?"%dk %s,":"%.1f %s,"), (v>999?v/1000:v), n; if(++c>='$3')exit}'; echo
