#!/usr/bin/env bash
# Usage: check_packages.sh PACKAGE_DIRECTORY REPOSITORY_DIRECTORY
# Run by test_packages.py, in an empty directory and in namespaces of its own.
set -euxo pipefail
[ $$ = 1 ]

for directory in /usr /etc /var; do
  mkdir -p "upper$directory" "work$directory"
  mount -t overlay overlay -o "lowerdir=$directory,upperdir=$PWD/upper$directory,workdir=$PWD/work$directory" "$directory"
done
# These hide the machine's own systemd from the maintainer scripts, and the checkout from everything.
mount -t tmpfs tmpfs /run
mount -t tmpfs tmpfs "$2"
# Container images exclude manual pages and documentation.
dpkg --path-include='/usr/share/*' --install "$1"/*.deb
getent passwd twinblock
ls /usr/share/doc/{twinblock,libtwinblock1,libtwinblock-dev}/copyright

# The commands of the deployment manual that create and install files, as they are written.
mkdir manual
getent passwd etcd || adduser --quiet --system --no-create-home etcd
manual_path=/usr/share/doc/twinblock/guide/deployment.md
{
  echo 'ln -s etcd-authority/authority.crt .'
  grep -E '^(twinblock (cluster init|credential issue)|export TWINBLOCK_CLUSTER=~|install |sed |cp )' $manual_path
  grep -o 'runuser .*drive.img' $manual_path
  echo 'twinblock credential token --cluster administrator.toml >/dev/null'
  echo 'runuser -u twinblock -- twinblock manager run --check'
} >manual/commands
(cd manual && HOME=$PWD bash -e commands >/dev/null)
rm /etc/twinblock/* /var/lib/twinblock/drive.img

if command -v systemd-analyze; then
  [ -z "$(systemd-analyze verify --man=no /usr/lib/systemd/system/twinblock-*.service 2>&1 | grep twinblock || true)" ]
fi
for page in /usr/share/man/man1/twinblock*; do
  [ -z "$(MANWIDTH=120 man --warnings --local-file "$page" 2>&1 >/dev/null)" ]
done
[[ $(man --local-file /usr/share/man/man1/twinblock-volume.1.gz) == *"twinblock volume create NAME"* ]]

complete_words() {
  COMP_WORDS=("$@")
  COMP_CWORD=$(($# - 1))
  _twinblock
  echo "${COMPREPLY[*]}"
}
# shellcheck source=/dev/null
source /usr/share/bash-completion/completions/twinblock
[ "$(complete_words twinblock vol)" = volume ]
[ "$(complete_words twinblock --cluster x volume create data --co)" = --copies ]

export TWINBLOCK_CLUSTER=$PWD/cluster
twinblock cluster up cluster
twinblock volume create data --size 64M
twinblock serve data --nbd nbd.sock &
until [ -S nbd.sock ]; do kill -0 $! && sleep 0.05; done
fio --name=verify --ioengine=nbd --uri='nbd+unix:///data?socket=nbd.sock' --rw=randwrite --iodepth=32 \
  --size=16M --verify=crc32c --verify_fatal=1
twinblock volume verify data

twinblock volume create log --size 16M
mkdir program
cp /usr/share/doc/libtwinblock-dev/examples/shared_log.c program
# shellcheck disable=SC2046
clang-19 -o shared_log program/shared_log.c $(pkg-config --cflags --libs twinblock)
./shared_log log node-1 "linked with pkg-config"
cat >program/CMakeLists.txt <<'END'
cmake_minimum_required(VERSION 3.25)
project(program C)
find_package(twinblock 1 REQUIRED)
add_executable(shared_log shared_log.c)
target_link_libraries(shared_log twinblock::twinblock)
END
CC=clang-19 cmake -G Ninja -S program -B program/build
ninja -C program/build
[[ $(program/build/shared_log log node-2 "linked with CMake") == *"linked with pkg-config"*"linked with CMake"* ]]

twinblock cluster down cluster
dpkg --purge twinblock libtwinblock-dev libtwinblock1
[ ! -e /usr/bin/twinblock ]
