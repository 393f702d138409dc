#!/bin/bash
# Puts Spark and our jars for it in target/spark, unless they are there and up to date.
# Needs Java 17, Maven and Python's venv: `make setup` installs them.
set -euo pipefail
cd "$(dirname "$0")/.."
into=target/spark
version=$(sed -n 's|.*<spark.version>\(.*\)</spark.version>|\1|p' spark/pom.xml)
command -v mvn >/dev/null || { echo "spark: Maven is missing; run: make setup" >&2 && exit 1; }

mkdir -p $into
exec 9>$into/lock
flock 9

# Spark's Python package is its whole distribution: the jars and the scripts.
if [[ ! -e $into/installed-$version ]]; then
    echo "spark: installing Spark $version in $into" >&2
    python3 -m venv $into/python
    $into/python/bin/pip install --quiet --no-cache-dir --no-deps --upgrade --target $into "pyspark==$version" >&2
    rm -f $into/installed-*
    touch $into/installed-$version
fi

if [[ ! -e $into/built || $(find spark -name target -prune -o -type f -newer $into/built -print) ]]; then
    echo "spark: building the jars" >&2
    mvn --batch-mode --quiet --file spark/pom.xml package >&2
    cp --remove-destination spark/*/target/sluice-*.jar $into
    touch $into/built
fi
