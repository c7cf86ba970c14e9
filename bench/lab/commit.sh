#!/bin/bash
# commit.sh BRANCH [COMMIT]: the commit, or the working tree, with this folder.
export GIT_INDEX_FILE=$(mktemp -u); base=${2:-HEAD}
git read-tree $base; [ -n "${2:-}" ] || git add -A .; git add -f bench/lab
git branch -f $1 $(git commit-tree -p $base -m "Keep a build with a timeline of a fleet's collections" $(git write-tree)); rm $GIT_INDEX_FILE; git rev-parse --short $1
